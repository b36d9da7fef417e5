# Leaders changed without a fault behind a shard's backlog

**Found by** a developer (a model), in benchmarks on 24 servers and with 1,024 shards.

**Symptom.** Three nodes with 1,024 shards shared four cores. During the load and one storm of 300,000 facts, the Raft terms rose by 2 to 54.

**Cause.** A build that logged each campaign found no long task. A shard's tasks waited up to 2.3 s in its queue, and Raft's timers and messages waited with them.
Each election later caused a transfer back to the preferred leader.

**Fix.** The tasks of a shard's replica are urgent: they keep their own order, and up to eight run for each other task. They do not wake a sleeping thread, so its pacing stays.

| Design | Rise of the terms in each run | Load and storm, s |
| --- | --- | --- |
| Before | 54, 12, 6, 2, 34 | 53, 57, 58 (first run and last two) |
| All groups of a node share their [margin for stalls](../overload-failover.md) | 0, 8 | |
| Urgent tasks | 0, 0 | 54, 56 |

These are prototypes on a busy machine, in turn with the unchanged code. The shared margin was dropped: it did not end the elections, and delays the replacement of a stuck leader.

**Cost.** A forwarded lookup shares the urgent queue with Raft's inputs. The effect on peak throughput was not measured.

**Still open.** The start of those nodes took 1,400 to 2,600 elections, since their threads were saturated. Under an excess of large `Get` calls, allocation stalls of 0.5 s on heaps of 1 GiB
made whole nodes silent, and the terms rose by 0, 7 and 19. The cluster of 24 servers was not run again.

**Tests.** `ReplicaLoopTest`. `LongTaskTest.leaderWhoseThreadIsSaturatedKeepsItsTerm` is expected to fail.
