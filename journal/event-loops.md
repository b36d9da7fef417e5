# Event loops

## Problem

At ordinary load, wake-ups took 30% of the servers' CPU time: 73,000 context switches a second on 6.2 cores, or about 25 µs each. Every shard had its own thread,
so one evidence write woke all leaders. A message between two shards passed through a peer thread on each node. With 3 shards instead of 9, the CPU time fell
by 30%, but the peak rate fell by a third.

The floor for a message is one wake-up, that of the thread which reads and handles it. It was three.

## Design

| Part | Job |
| --- | --- |
| `ShardLoop` | One shard's tasks, run in slices of 200 µs on an I/O thread. A slice ends with the tasks of `executeAtIterationEnd`. A shard can change its thread between two slices. |
| `LoopBalancer` | All shards start on thread 0. A thread that is over 60% busy for two periods of 10 ms gives shards to others. After 500 ms without that, they return to the first thread that stays under 45%. |
| `ShardThreads` | Starts a thread when it first gets a shard, up to the core count. So a local cluster needs no division of the cores. |
| `ConnectionLoop`, `ConnectionPool` | Client connections that change their thread; see [connection-loops.md](connection-loops.md). |
| `GroupLinks` | One connection between the threads `i` of two nodes, opened on first use. Nodes tell each other which thread runs each group, and `sendToGroup` uses the receiver's. The lanes take over during a relay, and for 60 s after a failure. |

Messages between shard leaders use these links. SOFAJRaft's do not, because its followers append on the reading thread.

| Option | Verdict |
| --- | --- |
| A fixed map from shards to a few threads | Not built. It is the choice between 3 and 9 shards again. With `shard % 3` on three nodes, all leaders of a node would also share one thread. |
| A work-stealing pool | Not built. It wakes an idle thread for each task, and no thread owns a socket. |
| A connection for every pair of threads | Not built. It needs the square of the thread count for each peer. With one for each index, the sender hands over only when its node is busy enough to have spread. |
| Thread CPU time as the load | Not built. A thread that is short of CPU time would never look busy, and would keep all shards. |
| Control lane on a shard thread | Not built. The repair engine still has long steps, which would delay heartbeats. |

## Measurements

`factd bench --workload workloads/fulwood-small.json --duration 34`, and `--peak --peak-phase 5s`, on a quiet machine with 32 cores. Three alternating runs each,
with SOFAJRaft, and no violation. The movable loops and the links were timed only together, with thresholds of 60% and 40%.

| Measure | Before | After |
| --- | --- | --- |
| Server CPU time, s | 299, 287, 283 | 280, 257, 262 |
| Lookup p99, ms | 22.8, 9.9, 13.5 | 10.2, 6.3, 6.1 |
| In the first storm | 55, 35, 30 | 27, 16, 16 |
| In the third storm | 5.3, 4.9, 5.4 | 4.8, 5.2, 3.9 |
| Stale-hit p99 of the third storm, ms | 100, 97, 98 | **127, 144, 111** |
| Peak commits, thousand/s | 310, 358, 309 | 345, 342, 341 |

Variants, on the same kind of machine, with half of that graph, storms at 3, 9 and 15 s, and 20 s in all. The first storm meets cold code, so the p99s are high and noisy.

| Variant | Server CPU time, s | Lookup p99, ms | Stale-hit p50, ms | Stale-hit p99, ms |
| --- | --- | --- | --- | --- |
| As above | 180, 168, 165 | 51, 129, 24 | 48, 41, 33 | 323, 345, 280 |
| **Thresholds of 30% and 20%, and timers below 5 ms on the timer thread** | 168, 174, 181 | 16, 41, 20 | 27, 30, 33 | 284, 249, 315 |
| 2 client threads instead of 8 | 162, 171, 161 | 38, 41, 37 | 28, 33, 32 | 275, 307, 281 |
| The node loop is shard thread 0 | 151, 161, 155 | 21, 31, 55 | 31, 39, 36 | 352, 273, 348 |

The second became the default for a while, to undo the loss in the stale hits. It did not, and [pacing.md](pacing.md) has the return to 60%. Its ranges overlap those of the first, its two parts were not timed separately, and the first table was not repeated with it.
The last saves 8% of the CPU time, but raises the lookup p50 from 1.2-1.4 to 1.4-1.6 ms, and lets a long step of a shard delay barriers. Try it again once all steps are short.

One idle node that leads 340 shards, on 4 cores of a shared machine, one run each: its shard threads fell from 0.30 to 0.14 cores, and from 1,145 to 135 context switches
a second. Nearly all of the rest is the two ticks that each leader runs every 10 ms.

`LeaderTicks` now lets a leader without work tick every 500 ms, and long timers share their wake-ups. With 1,024 replicas on each of three nodes, on 4 cores of a shared machine, one run each, an idle node fell from
0.53-0.59 to 0.29-0.35 cores, with 32 threads. Its shard thread fell from 0.33 to 0.06. **The target of 0.1 is missed:** the node thread takes 0.16, because every 100 ms it visits each replica for the heartbeat, the memory
report and the moves, and `peer-io` takes 0.06 for one Raft heartbeat a second for each group and follower.

## Trade-offs

A tenth of `fulwood-small.json` for 14 s, with storms at 1 and 8 s. The five variants ran once, at the same time, on separate cores of one machine with 32 vCPUs and one disk. None had a violation.
**The times rank nothing.** A variant had 6 cores for three nodes, their clients and all their JIT compilers, so even the baseline is slow. The variant with 2 cores for each node had 8.

| Variant | Lookup p50; p99, ms | Write p50, ms | Second storm over its floor | Its stale-hit p99, ms |
| --- | --- | --- | --- | --- |
| Baseline | 36; 262 | 54 | 1.49 | 619 |
| Syncs delayed by 3 ms | 48; 315 | 67 | 1.61 | 1,079 |
| TLS | 22; 159 | 31 | 1.43 | 557 |
| Each node on 2 cores of its own | 5.3; 80 | 12 | 1.39 | 465 |
| The root leader killed in the second storm | 45; 212 | 74 | 1.73 | 1,223 |

The kill caused gaps of 149 ms for lookups, 764 ms for writes and 802 ms for commits. [raft-host.md](raft-host.md) has the last gaps on an unsaturated machine.

## Wrong guesses

- The balancer first compared measured loads. Six busy shards then settled as 3, 2 and 1 on three threads, because every saturated thread measures 100%. It now
  scales the loads of such a thread so that its busiest shard counts as a whole thread.
- Three nodes and their clients saturate 4 cores at 1,000 commits/s. Every variant then uses all cores, and fewer wake-ups show only as smaller batches, so such runs rank nothing.

## The missed targets against their rooflines

[docs/performance.md](../docs/performance.md) has the figures of the release.

| Target | Roofline | Where the rest goes | Designs that were tried |
| --- | --- | --- | --- |
| A Raft entry: 550 µs of CPU time, and a commit in 0.6 ms | The three syncs alone take 400 to 440 µs of CPU time, and one takes 0.3 ms. | [Nine wake-ups of the loops](raft-host.md#where-an-entrys-time-goes) | SOFAJRaft; factd's core on the shards' loops; [other methods of writing](raft-entry-cost.md); [one log for the node](raft-log-store.md) |
| A level of an idle chain: 2 ms | A commit, a barrier and a worker's round trip in series: about 1.2 ms, by estimate | About 14 wake-ups with cold caches, at 50 to 100 µs each plus their sends | Timers; [pure self-clocking; a token bucket](pacing.md). Leases before an input has committed were not built. |
| An idle node with 1,024 replicas: 0.1 cores | The Raft heartbeats alone take 0.06 to 0.13 cores. | Of 0.26 cores in one run on a busy machine, the node thread took 0.11 for its visits of each replica every 100 ms, `peer-io` 0.06 and the shard thread 0.06. | A thread for each shard; shared loops; slow ticks for idle leaders; aligned heartbeats. One heartbeat for all idle groups of two nodes, and reports that only changes update, were not built. |
| The first storm's lookup p99: 5 ms | Later storms, with compiled code, have 4 to 6 ms. | Compilation and deoptimization | [Compiler priorities, an AOT cache, and no uncommon traps](jvm-options.md#the-first-storm). A warm-up storm was not ported from [an earlier attempt](unreleased-speed-work.md). |

## Remaining work

1. The node threads use about 1 core of the steady 3.5, half of it in sends and wake-ups. Each of 200 evidence writes a second takes about a dozen messages, and a barrier round still builds maps and sorted lists.
2. The slow stale hits are in a storm's first second. A watchdog found the shard threads in steps of over 2 ms for 660 ms in the first second of the first storm, and for 130 ms in the whole second storm, mostly in the
   first step of `CandidateChecker`. That ratio is the case for a warm-up storm before a node is ready, which was not built. Neither were STALE answers by a follower.
3. A revision is still one task for each local leader, though the leaders of a thread share its wake-up. Skipping leaders needs one reverse index for the node.
4. A level of an idle chain takes about 14 wake-ups with cold caches. Only a lease before its input has committed can shorten that. Selectors round timers up to 1 ms, which now matters only under load. Native epoll was not measured.
5. The loss of large packets is detected only on the bulk lane, so a group link must time out first. Test that with Raft entries on the links.
6. Nodes stop at a feature level that they lack, and connect across a range of wire versions. `factd upgrade finalize` raises the level.
7. The stale-hit p99 is 50 to 66 ms in virtual time, with the fleet's workers, and 190 to 480 ms on real processes. So its cause is probably CPU time, and not the order of repairs. In the first second of the first storm the
   JIT compilers of three nodes took 4.6 cores. [waiting-lookups.md](waiting-lookups.md) traces the later storms.
8. An idle node with 1,024 replicas took 0.21 cores in one profiled run. Its node thread has half, of which `MemoryReporter.createReport` is a quarter and the three calls of `getLeadership` for each replica a seventh.
   `LeadershipChecks` also visits every group in each round, with or without waiters.
