# Failover and restart on a saturated machine

**Problem.** On `workloads/overloaded-fleet.json`, 0.6.0 had a write p99 of 9.5 to 12 s, a gap in writes of 6 to 10 s at the root leader's kill, and a restart of 27 to 31 s. The aims were 3.5, 1.7 and 14 s.

**Result.** The writes meet their aims. **The restart misses its aim.** These are single runs on 32 cores. The second has the other changes against saturation too, and its host took 10 s of CPU time against 145 s.

| | Write p50; p99, ms | Write gap, ms | Restart, s | Elections |
| --- | --- | --- | --- | --- |
| Before | 1,160; 5,497 | 3,076 | 32.3 | 4 |
| After, without the margin for Raft's timeouts | 26; 819 | 517 | 16.1 | 12 |

The gap of 6 to 10 s did not reproduce: the unchanged code had 1.3 to 3.8 s in every run here.

## What each step waits for

A build that logs each step ran five nodes on 8 cores, with about ten runnable threads a core. No step waited for a timeout or a backoff. All waited for a core.

- **A write** passes node threads and log threads about eight times. The node thread needs a tenth of a core, which was its whole fair share, so the root group committed 9 entries a second.
  Once that is fixed, the slowest writes are those that [starved facts](coalescing.md) hold, for 4 s in one run.
- **The kill:** 0.4 s until the peers report the node as down, 0.4 s until a candidate has won, 0.3 s until its first entry applies, and 0.1 s until the other nodes know it. The gap of 1.7 s also has the first write.
- **The restart:** 3.7 s to start the JVM, 3.3 s to assemble the node, 7.4 s for the root group, and 4.3 s for the shards, which ended with the traffic. The node thread stalled for up to 2.3 s meanwhile.
  In a profile, it also accepted the clients' connections, and loaded gRPC's classes for them.
- **Elections without a fault** had two causes. A whole JVM stalls for 200 to 600 ms, and once for 1.3 s, while a safepoint waits for its preempted threads; a peer counted as failed after 250 ms.
  And a leader's shard thread alone can miss Raft's timeout of 1 s.

## Changes

1. **Priority.** The node thread, the `peer-io` threads, the root log's writer and the thread that starts the node lower their nice value by 10. That needs a permission, which the systemd unit grants.
2. **A margin for jitter.** A peer's silence limit grows by four times the excess of its slowest recent round trip, up to 750 ms. A delay above 1 s is a fault, and does not count. A relay with jitter needs a larger lead over the direct link.
3. **Connections start on threads of their own,** and move to the node thread only once it has room.
4. **Clients avoid a node until it is ready,** through `Topology.slow_nodes`, so old SDKs do too. Such a node would only forward their lookups.
5. **A margin for Raft's timeouts.** A follower's election timeout and a leader's step-down timeout grow by four times the other side's longest recent delay, up to 3 s. A report that the node is down still starts the election at once.

`experiments/failover/overloaded-three-nodes.json` ran on 4 cores of a busy machine, with `-XX:CICompilerCount=2`, in turn. No run had a violation.

| Changes | Write p50, ms | Write p99, ms | Write gap, ms | Commit gap, ms | Restart, s | Elections after a timeout | Lookup p99, ms | Server CPU time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 575, 643, 1,109 | 2,085, 3,981, 4,198 | 1,315, 2,053, 2,075 | 1,151, 1,312, 1,752 | 23.7, 20.0, 25.6 | 0, 1, 0 | 1,697, 1,839, 4,346 | 166, 163, 174 |
| 2 to 4 | 532 | 4,280 | 1,878 | 2,858 | 23.5 | 0 | 2,324 | 165 |
| 1 to 4 | 105, 209, 272 | 880, 965, 1,754 | 460, 535, 1,696 | 1,397, 3,280, 2,269 | 16.2, 18.0, 21.4 | 2, 2, 0 | 1,093, 1,730, 3,105 | 169, 182, 193 |
| 1 to 5, in the last two rounds | 158, 441 | 969, 1,721 | 719, 1,091 | 1,384, 2,411 | 19.1, 14.9 | 0, 0 | 1,020, 3,858 | 150, 194 |

Most of these restarts ended only with the traffic. The time from the start of the server's code until the shards open does not: it was 12.0 to 14.4 s without the priority, and 2.7 to 4.3 s with it.
In the last run, the benchmark killed the node 15 s late, for an unknown reason, so its restart was partly idle. One earlier run with the priority was as late.

**The gain is the priority's.** Changes 2 to 4 showed none of their own in that run, which had no false report of a failure to prevent; they were not timed apart. With five nodes on 8 cores, two runs had 12 and 8 relays without change 2,
and three runs with it had 2 to 7. On 24 servers the relays did not fall: 171 without it, and 181 with it.

The priority brought elections of its own, presumably because it takes CPU time from the shard threads. Change 5 is meant for those. Its two runs had none, which is weak evidence; `ElectionTest` shows the mechanism.

**Costs.**

- The gap in commits at the kill was longer in all three pairs, and the servers used 2 to 12% more CPU time, probably because faster barriers form smaller batches. On 32 cores, with all changes, that gap fell from 4.4 to 2.1 s.
- The failure of a peer with jitter is found up to 500 ms later, unless its host refuses the connection. A stuck shard thread that has stalled before is replaced up to 2 s later.
- Linking three C functions takes 0.14 s of CPU time at each start.
- Without the permission, as in a container by default, a node gets none of the first change's gain. The runs were as root; `LimitNICE` itself was not tried.

## Rejected

| Design | Result |
| --- | --- |
| A short scheduler slice for the same threads (`sched_setattr`, 100 µs), which needs no permission | The first guess, and wrong. Write p99 7.8 s against 3.0 s, and 1.0 s with the nice value too; single runs. The thread lacks a share, not a wake-up. |
| `-XX:ThreadPriorityPolicy=1` with `Thread.setPriority` | Not built. The JVM warns at each start without root, and new threads inherit the priority. |
| A higher priority for the C1 compiler too | One run, in which the restart still ended only with the traffic |
| No commit notices while entries follow within 40 ms (`experiments/raft/commit-notices.patch`) | `run.py 9 3000 65/s`: 39,500, 40,600 and 36,200 packets against 35,600, 38,700 and 37,600. Followers applied 4 ms later. |
| Prefetching the changed hashes during a snapshot, whose misses were a fifth of it on 24 servers | 314 to 400 ns a record against 313 to 392, with 8 million records |
| A lower priority for snapshots | Not built. The threads that a snapshot's thread starts would inherit it, and could not undo it without the permission. |

## What is left

**The restart is bounded by the node's share of the CPU.** In one run of 16.2 s, 4.6 s passed before the server's code ran, mostly in the JVM's own start, which precedes the priority. The root group took 2.7 s, and the shards 7.6 s.
Their replay needs 1 to 2 s of CPU time in a cold JVM, and its threads waited 7 to 10 times as long as they ran. A priority for them would only take time from other processes, which a server of its own does not have, so it was not built.
A restart at full size is a different problem: the root snapshot and log, and only then the shards ([restart.md](restart.md)). That order is unchanged.
It got **slower**: a zone took 63 to 119 s in one run, against 47 to 98 s. All writes now succeed, so the root log to catch up is twice as long, and the node thread applies it alone, at 0.7 to 0.9 cores.

**A leadership transfer** takes 5 to 150 ms in Raft, and up to 0.5 s under saturation. On 24 servers, over 65 transfers with a backlog, the shard's median rate was 6,900 commits a second before, 4,300 and 2,300 in the two
samples of 250 ms around it, and 8,700 in the next. So one costs about 0.25 s of one shard's repairs.

**Raft's own cost** is small on 24 servers: the log threads take 6.5% of the JVM's CPU time, snapshots 4.8%, and the protocol 1.7%. A shard logs 45 to 75 entries a second, and fewer in a storm, so its batches already grow.

Two leads were found by reading, and not measured:

- In a group of five voters, a restarted replica fences a voter that has not replied for 500 ms, which ends the term of a leader that is merely slow.
- The root leader forwards its log to learners through any responsive voter, however slow.
