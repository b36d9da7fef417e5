# Degraded nodes

## Problem

A slow server kept its shards. With 75 ms of delay on one of six, storms took 2.4 to 3.1 times the floor, and with 20% loss up to 6.6 times. A server that the
workers could not reach stalled every storm. A paused leader stopped writes and commits for over a second.

## Decision

Each node publishes three figures in its heartbeat: the round trip that four others measure to it, the age of its unfinished log syncs, and the number of workers that
answer it. `DegradationPolicy` compares each with the cluster's median. The node itself acts on the result, since only a leader can transfer a leadership.

| Alternative, none of them built | Why not |
| --- | --- |
| The root leader decides, and logs a new layout | The root leader may be the slow node, and health needs no agreement. |
| A node measures its own round trips | It sends nothing while it gets no CPU time, so it would miss that fault. |
| Pings pass through the node loop | The root leader's loop is the busiest, so that role would be evicted from each node in turn. |
| Absolute limits | They evict every node of a slow cluster, or none of a fast one. |

## Results

| Fault | Where | Degraded after | Storm, over the floor | Release 0.3.0 |
| --- | --- | --- | --- | --- |
| 75 ms delay | 6 separate servers, two runs | 1.5, 1.5 s | 1.17-1.24 | 2.39-3.11 |
| 20% loss | the same | 1.5, 1.4 s | 1.16-1.33 | 2.31-6.62 |
| 20 Mbit/s | one run | 4.0 s | 1.16-1.48 | 1.19-1.61 |
| 32 busy loops on 8 cores | one run | **never** | 1.44-1.59 | 1.57-1.97 |
| A fifth of the CPU time | 5 local nodes, two runs | 1.6, 2.1 s | | |
| 500 ms for each sync | the same | 1.3, 1.3 s | | |

The last column is from other machines of the same kind. Each node was degraded once for each fault, and was healthy 2.7 to 4.4 s after its end. One further node was
degraded for 3 s without an injected fault; its round trip was then 109 ms. Runs without faults on 6 and on 24 servers had no election.

The busy loops go unnoticed, probably because the scheduler prefers a thread that has slept, as the one that answers pings has. See [R18](bugs/r18-busy-node.md) for the fix.
A server that the Java workers could not reach was never degraded, because their SDK moved its streams to a relay first, after about 2 s. The handover covers workers without
that relay, and is tested only in the simulation.

**Lookups stayed on the slow node.** After the handover, the lookup p99 was still 150 to 190 ms. The SDK ranks all nodes above 1.5 times the best latency alike, and
healthy nodes can exceed that. The topology now names the slow nodes, and the p99 of later storms fell to 23 to 41 ms.

## A paused leader

Lowering Raft's election timeout to 300 ms would triple the heartbeats of every group, and a busy group thread would cause elections. Instead the transport reports
a node that has answered on no path for 250 ms. Its I/O threads answer the probes. The timeout of 1 s remains for a single replica that stops.

These runs use `node-faults.json` with half the facts and writes, a tenth of the lookups and faults 8 s apart. All processes share one virtual machine of 8 cores. Gaps are in ms.

| Version | Runs | Writes, root leader paused | Commits, root leader paused | Commits, another node paused |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 3 | 1,008-1,101 | 1,153-1,415 | 1,062-1,183 |
| Silence of 250 ms starts an election | 9 | 196-455 | 496-1,248 | 391-1,737 |
| No transfer to a silent node; workers look for a new leader after 250 ms, not 500 | 24 | 201-573, median 392 | 469-911, median 549 | 381-597, median 482 |

The second row's long gaps looked like slow elections, but the logs showed two elections. The first ended promptly. Then the new leader returned the shard to its
preferred node, whose last heartbeat was less than a second old, and that transfer blocked appends until it timed out. The two changes of the last row were not measured apart.

Commits still miss the target of 500 ms in over half of the pauses. Detection takes 250 to 300 ms by design. The rest is the election, the new leader's scan, a lease and a
commit, on JVMs that have run for only a few seconds; it was not profiled. One of six earlier runs of the last version printed no result, and its output was not kept. The 24 runs were made to repeat that, and did not.
