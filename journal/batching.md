# Batching

## Problem

The first version recovered from storms near the floor, but lookups had a p99 near 100 ms. The servers used 12 cores
between storms, for 60,000 lookups and about 2,500 commits a second. A quarter of the profile was the kernel switching
and waking threads, which is slow under nested virtualization. Almost every background commit had a log entry of its
own: three fsyncs and a dozen hand-offs.

The first guess was garbage collection, and the second the JIT compiler. Both matter ([jvm-options.md](jvm-options.md)),
but neither was the main cause.

## Changes

All runs use the `fulwood-small` graph and traffic with three storms, on 32 otherwise idle cores, alternately. Latencies
are those of the second and third storm.

| Change | Server CPU, s | Lookup p99, ms | Stale hit p99, ms |
| --- | --- | --- | --- |
| Before | 601, 560, 543 | 58 to 93 | 161 to 421 |
| Log entries for which nobody waits are 5 ms apart | 500, 507, 512 | 30 to 110 | 157 to 327 |

After further small changes, and with a shorter run:

| Change | Server CPU, s | Lookup p99, ms | Stale hit p99, ms |
| --- | --- | --- | --- |
| Before | 590, 488, 482 | 47 to 87 | 187 to 296 |
| The four changes below | 401, 379, 372 | 4.9 to 13.5 | 57 to 104 |

1. Entries, grants, outcomes and results wait up to 10 ms unless a lookup waits for them. A busy client sends lookups
   once a millisecond.
2. Two shards per node instead of four ([sharding.md](sharding.md)).
3. Half as many I/O threads.
4. The benchmark's worker slots are virtual threads.

They were not measured one by one on the idle machine. One run of the first alone, on a busy machine, was worse than
without it (p99 341 against 300 ms), so it may contribute nothing to latency. The recovery time did not change: it
was within 5% of the measured floor before and after.

The pacing costs latency where nobody waits: a background repair takes up to about 20 ms for each level, and a busy
client's lookup up to 1 ms more.

## Left

A commit still costs about 60 µs of server CPU over three replicas, in a flat profile: table probes, record copies,
protobuf objects and hand-offs. A shared log for all groups of a node was measured and rejected ([raft-log-store.md](raft-log-store.md)).
