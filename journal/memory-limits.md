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

A fact grows at its first commit, so a sample of 32 records a shard estimates that growth. At first, a report said only whether a node was short,
and free cells were subtracted. The entries for N51 to N54 and N59 describe why steps are now admitted in bytes, and tables are compacted.

With a limit of 300 MiB, three nodes refused further definitions at 2,240,960 facts, repaired all of them and kept running.

## Wrong guess

Deletes were assumed to need no memory. Each leaves a tombstone on every node until the next sweep, and 336,000 of them took those nodes
from 75% to 90% of the limit, where deletes then waited for up to a minute. Sweeps therefore run every second during a shortage.

## Real containers

The limit of a container had been tested only with constructed counters. In real control groups, the kernel killed the node before any
refusal: at 4.0 million facts with 1 GiB, and in a storm of 10 million facts with 2 GiB. The heap had counted only up to its soft limit, but
ZGC kept 864 MiB with a soft limit of 512 MiB. Thread stacks and the collector's own memory had not counted at all.

| Option | Assessment |
| --- | --- |
| Read the resident size | It includes garbage and free cells, so deletes would not end a shortage. Not built. |
| Reserve the whole maximum heap | It is always safe, but leaves a machine of 32 GiB only 12 GiB for facts. Not built. |
| **Reserve twice the soft limit, and 128 MiB** | Chosen. Up to 12 GiB, that is the whole maximum heap. Above, a heap far beyond its soft limit can still exceed the container. |

With that reserve, an earlier build refused growth at 2.2 and 6.4 million facts, and repaired a storm of all facts with 912 and 1,685 MiB resident. Each size
ran once. Two later changes have not run in a control group: classes and compiled code lower the limit instead of counting as used, and the 128 MiB are at
most a seventh of the rest. Without them, a container of 512 MiB would have no room for any fact.
