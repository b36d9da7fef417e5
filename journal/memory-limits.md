# Memory limits

## Problem

Defining facts past `MaxDirectMemorySize` killed every node, and the log killed them again at each restart. The maximum heap was 16 GiB
even in a smaller container.

## Decision

A replica must apply what is logged, so growth is refused where a request arrives, from the shortages that heartbeats report.

| Option | Assessment |
| --- | --- |
| Catch the allocation failure | Replicas would diverge. Rejected by reasoning. |
| A quota option on table bytes | It has no right default, and misses the heap, where values above 8 KiB and stale facts are. Rejected by reasoning. |
| **The JVM's own counters against its three limits** | Chosen. |

Two corrections make the counters usable. A fact grows at its first commit, so a sample of 32 records a shard estimates that growth.
A delete frees cells but no page, so free cells are subtracted, except at the critical level: a cell fits only one size.

With a limit of 300 MiB, three nodes refused further definitions at 2,240,960 facts, repaired all of them and kept running.

## Wrong guess

Deletes were assumed to need no memory. Each leaves a tombstone on every node until the next sweep, and 336,000 of them took those nodes
from 75% to 90% of the limit, where deletes then waited for up to a minute. Sweeps therefore run every second during a shortage.
