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

## Under a backlog

In a storm, the fixed cost of log entries was still a third of the servers' samples. While more tasks could start than the workers can
take, a delay leaves no worker idle. So entries for which nobody waits are then 20 ms apart, and watch messages 3 ms. Leases of recently
read facts now also wait 1 ms for others. The runs are those of [lookup-path.md](lookup-path.md#routing-to-leaders-and-smaller-steps),
all with the shorter steps; the delays of the first three rows did not yet depend on the backlog.

| Change | Server CPU, s | Peak commits/s | For each server CPU second |
| --- | --- | --- | --- |
| None (peaks: with the longer steps) | 170 | 346,000 and 336,000 | 18,000 |
| Delayed watch messages and leases | 169 | | |
| And entries 20 ms apart | 162, 162, 163 | 514,000 | 29,000 |
| Only under a backlog, at 25 ms | | 519,000 | 31,000 |
| The third row with 15 shards instead of 9 | | 572,000 | 31,000 |

These peaks are of 4 to 6 s without a warm-up, so they are lower than those of `bench/compare`, and the first row's runs had a sampler of
thread times or a host wait of 32 s. Fifteen shards halved the evidence writes, so nine stay. `deep-chain.json` pays for the delays: its storms took
603 and 956 ms instead of 558 and 862 (one run each).

**The gain at peak did not carry over.** With its warm-up, `bench/compare` gave 474,000 to 518,000 commits/s, against 476,000 to 490,000 before.
The delays seem to help only while the code is cold. The lasting gain is 3 to 5% of the servers' CPU time.

Shorter steps in `StaleFinder` were reverted. With them the first storm took 3.53 s instead of 3.37, probably because a lane that is
still being filled starts only its lowest depth.

## Left

A commit still costs about 60 µs of server CPU over three replicas, in a flat profile: table probes, record copies,
protobuf objects and hand-offs. A shared log for all groups of a node was measured and rejected ([raft-log-store.md](raft-log-store.md)).
