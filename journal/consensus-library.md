# Consensus library

## Problem

factd needs up to 16 Raft groups in a process, a commit in about 1 ms, 300 MB/s of log on a node, and
a rejoin rule that no library has. An earlier evaluation chose SOFAJRaft 1.4.1 over Apache Ratis 3.3.1:
they were equally fast (1.5 ms to commit, 300 MB/s on 14 cores for three nodes), but Ratis served stale
linearizable reads in 9 of 16 trials and stalled when a follower came back with an old disk.

SOFAJRaft runs elections, replication, joint consensus and log management. Reading its source against
our contract showed what had to be replaced.

## What was replaced, and why

| Part | Finding in the source | Replacement |
| --- | --- | --- |
| Bolt and Hessian | A blocking connect before each vote request; a second port; a serializer with a record of remote code execution. | `RaftRpcFactory` over the peer transport. Every peer counts as connected, and a call to a disconnected one fails at once. |
| Entry checksum | A bytewise CRC64, once on the leader and twice on a follower, under the node's lock. Measured: 347 MB/s, against 34,000 MB/s for CRC32C. | CRC32C on each frame and each log record. |
| `Node.apply` | Drops a task when either of two queues is full, reports that on another thread, and accepts the next. A new term would come too late: the next entry may already be committed. | `RaftNode.appendAll` appends under the node's lock and waits for the queue. |
| Failed leadership transfer | Drops entries, then calls `onLeaderStart` again in the same term. | Appends close when a transfer starts, and a repeated start forces a new term. |
| `onConfigurationCommitted` | Called for the joint entry only, without learners, and never for a change of learners. | `Applier` reads the configuration of each applied index. |
| Learner to voter | `ConfigurationEntry.isValid` rejects it. | The node leaves one role before it takes the other. |
| One-voter groups | At startup the whole log counts as committed even on a learner, which would then apply nothing in an idle group. | The commit index is reset after `init`. |
| Commit index on followers | Travels with the next request or heartbeat. | A one-way notice of (index, term) after each commit. |
| Election timer | Notices a silent leader after one to two timeouts, and never runs on a promoted learner. | `ElectionTrigger`. |
| Snapshot storage | No checksum; a failed transfer deletes the partial copy, so `filterBeforeCopyRemote` resumes only after a crash; the sender grows its buffer 1 KB at a time; a throttled request waits 1 s. | One checksummed zstd file, pulled in 1 MiB chunks and resumed by offset. Keep-alives replace a 5-minute timeout. |
| Log store | See [raft-log-store.md](raft-log-store.md). | Segment files. |

The cost: `RaftNode` uses nine private fields and four private methods, and `ReplicatorMonitor` five and two. An upgrade of SOFAJRaft
must recheck both classes. A fork would have needed no reflection, but 85,000 lines in the repository.

## Measurements

`experiments/raft/run.py`: three processes on loopback, one ext4 virtual disk, 32 virtual cores shared
with other work (load average 13 to 80, so these are pessimistic). Ranges span 3-second windows. Latency
is from `append` to `applyEntry`, in the worst process. The state machine is empty.

| Groups, entry size, in flight per group | Rate | Leader p50 / p99 ms | Follower p50 ms | Cores per node |
| --- | --- | --- | --- | --- |
| 1, 1 KB, 1 (two runs) | 640-910/s | 1.05-1.31 / 1.8-6.1 | 1.40-1.76 | 0.7-1.4, JIT included |
| 13, 1 KB, 64 | 156,000-183,000/s | 4.4-5.0 / 11-27 | 5.0-5.8 | 2.6-3.3 |
| 13, 256 KB, 4 | 549-605 MB/s | 21-23 / 60-84 | 22-28 | 2.9-4.7 |
| 13, 1 MB, 2 | 406-462 MB/s | 53-57 / 169-288 | 69-78 | 1.7-1.9 |
| 1, 32 MB, 4 | 224-246 MB/s | 538-564 / 633-855 | 590-968 | 0.8 |
| 13, idle | | | | 0.11-0.16 |

In each of these runs every group had one election, and the preferred node won it. These figures
precede the changes under [Thread hops](#thread-hops).
A group has four threads. Idle CPU was 0.14-0.24 cores with 100 ms heartbeats; they are now 200 ms.

Failover of the five groups that a node leads, until `onLeaderStart` on another node:

| Fault | Time |
| --- | --- |
| SIGSTOP | 1,005-1,033 ms; at a load average of 100, 1,037-1,182 ms (3 runs) |
| SIGKILL | 107-217 ms (4 runs), of which 71-153 ms pass before the peers see a refused connection |

## Thread hops

The sync took 0.15 to 0.4 ms of a 1.1 ms commit, and a round trip 0.085 ms. The rest was hand-offs between threads. Those in bold are gone:

| Step | Threads woken |
| --- | --- |
| The leader sends | group, **callback pool** (one for each follower), I/O; and its own disk thread |
| A follower stores | I/O, **group**, disk, I/O |
| The leader commits | I/O, **group**, FSMCaller, shard |
| A follower applies | the leader's I/O, I/O, **group**, FSMCaller, shard |

A commit waited for 11 hops in turn, and now for 8.

- **`GroupPool`:** the appending thread runs the tasks that SOFAJRaft submits to wake its replicators.
- **`GroupThread.tryRunInline`:** the I/O thread handles entries, acknowledgements and commit notices while the group thread is idle.
  It leaves to that thread whatever may block: a new term, a follower that lags, a full apply queue or a held lock.

`run.py 1 1000 1`, three windows of one run each, with the machine's other cores and its disk busy. Wake-ups are the voluntary context
switches of all three processes.

| Variant | Wake-ups per entry | Leader p50 ms | Follower p50 ms |
| --- | --- | --- | --- |
| Neither | 33.4-33.6 | 1.04-1.12 | 1.33-1.42 |
| `GroupPool` alone | 30.8-31.3 | 0.92-1.08 | 1.22-1.46 |
| `tryRunInline` alone | 28.0-28.4 | 0.91-0.92 | 1.16-1.18 |
| Both | 26.3-26.5 | 0.81-0.94 | 1.04-1.22 |

Three alternating runs on an otherwise idle machine, neither against both, with one entry in flight for each group:

| Groups, entry size | Rate | Wake-ups per entry | Leader p50 ms | Cores per node |
| --- | --- | --- | --- | --- |
| 1, 1 KB, neither | 1,120-1,448/s | 32.5-33.8 | 0.66-0.83 | 0.62-0.82 |
| 1, 1 KB, both | 1,412-1,567/s | 25.4-26.9 | 0.60-0.64 | 0.58-0.69 |
| 12, 1 KB, neither | 7,158-7,670/s | 26.0-26.8 | 1.56-1.65 | 2.86-2.88 |
| 12, 1 KB, both | 7,040-7,455/s | 18.9-19.7 | 1.58-1.68 | 2.33-2.59 |
| 12, 125 KB, neither | 238-271 MB/s | 35.4-37.7 | 5.0-5.8 | 1.85-2.77 |
| 12, 125 KB, both | 258-286 MB/s | 26.4-28.5 | 4.7-5.5 | 1.67-2.24 |

With 12 groups the gain is CPU time only. The latency did not fall, probably because three nodes share one disk.

The other hops stay. The shard thread would block on the node's lock if it appended itself. The disk thread cannot write to a Netty
socket, and removing the FSMCaller thread means replacing SOFAJRaft's apply loop. Threads that wait for the disk account for several wake-ups more.

A byte is copied 4 times for each follower on the leader (request, frame, direct buffer, socket), 3 times on a follower (socket, frame,
entry), and twice more into each log. In a profile of peak commits the copies outside the kernel took under 1% of the servers' CPU time,
so they stay.

## Elections under load

`election_count` in the benchmark's report is the increase of all groups' terms. `factd bench --peak` on `fulwood-small.json`, on
14 cores that other work also used (load average 100), had 0.

## Followers that never caught up

One of 96 runs of `factd verify` (seed 914) left a rolled-back replica without entries for 170 s. Its logs were lost, so the cause of
that run is not proven. The first row below has its symptoms. Each row was found by reading `Replicator` and the follower's handlers, and
has a test in `ReplicationStallTest` that fixes the order of the messages. Each fails without its fix.

| Order of events | Effect | Fix |
| --- | --- | --- |
| A probe is outstanding, the log is compacted, a rejected heartbeat starts `InstallSnapshot`, and the probe's rejection arrives. | The snapshot call is discarded but the state stays `Snapshot`. Nothing more is sent, and heartbeats succeed. | `ReplicatorMonitor` probes a replicator that lags with no call and no timer. |
| An acknowledgement, and then a rejected heartbeat, arrive while `InstallSnapshot` is outstanding. | A second `installSnapshot` throws before the heartbeat timer is set again. | `ReplicatorMonitor` sets a timer that is 5 s overdue. |
| Acknowledgements are lost. The follower applies and compacts those entries, and the leader repeats them. | The follower takes compacted entries for conflicting ones. It rejects every request, or exits when it appends entry 1 again. | `AppendRequests` skips applied entries. |
| The same, but the leader compacts them and offers a snapshot. | The follower downloads it and refuses to load it as stale, until the leader's next snapshot. | The follower acknowledges it at once. |
| A successful response has another term. | No further probe. No follower sends such a response, so the test forges it. | `ReplicatorMonitor` |

The other paths need nothing. Every call ends, by a response, a timeout or a disconnection, and a failed one sets the retry timer. A response
with no outstanding call would leak the replicator's lock, but no callback runs before its call is recorded. A retry timer that expires during
`InstallSnapshot` can throw too, which logs an error, but that call still ends. A higher term ends the leadership.

| Option for the leader | Verdict |
| --- | --- |
| Stop the replicator and add a new one, with the public API | Not built. Stopping drops the callback of a joining voter that lags, so the membership change would never end. A new replicator also counts as a sign of life. |
| Start a new term | Not built. It cancels every download and voids every lease. |
| Probe after a time without progress | Not built. A download makes no progress that the leader sees. |
| Probe whenever it lags with no call and no timer | 593 probes in 900 seeds, of which one ended a stall. 578 hit a replicator in the state `Replicate` between an append and its wake-up. |
| **The same, except in that state** | Chosen. A download keeps its call outstanding, and a test shows that a 4 s download gets one request. |

The first test of the first row passed without the fix, because it wiped the follower: a probe at index 0 needs no snapshot and resets the
state. Only an old disk stalls. With a limit of 1 s, heartbeats were resumed five times while the test JVM started on overloaded cores.

## Elections during a change of voters

| Fault | Fix |
| --- | --- |
| An outgoing voter won a term in the joint configuration, appended its own removal and stepped down. It did not campaign, and the other voter needed its vote with a shorter log. | `VoteRequests`: it compares candidates with the joint entry, and as the leader appends nothing after its removal. The first plan was Raft's own rule, to campaign until the removal commits. But the rejoin rule surveys only voters, so that candidate could count a forgotten vote. |
| A log that is old, or partly copied, ends where its node was the only voter. SOFAJRaft elected it at the start or on its timer, and committed entries were lost. The vote gate only dropped requests, and this election sends none. With one replica it needs no damaged disk: a shard moves back, and its leader stops during the copy. | The term file reports the replica's own vote as failed until it is restored. SOFAJRaft steps down, and the node [drops its log line](bugs/false-term-error.md). |

## Overlapping faults on the real library

`RandomFaultTest` waits for convergence after each fault. `ConvergenceTest` overlaps up to eight in each of six rounds, during writes and a change
among one to five voters: isolation, paused connections, transfers, restarts, and one old or empty disk. It then requires convergence with no further write.
A seed fixes the schedule but not the threads.

| Code | Seeds | Result |
| --- | --- | --- |
| Before these fixes | 600 | 3 failed by the election of a former only voter. 1 more failed with a node that was not running; the test hid its exception, probably a port conflict. None showed a stall. |
| With them | 900 | All passed. |
| The same, and the test also delays and drops frames at random and varies each node's snapshot interval | 616 | All passed. |
| Final | 1,549 | All passed. |

In these 3,065 passing runs `ReplicatorMonitor` resumed a replicator in the state `Snapshot` three times, so that stall also arises unscripted.
The two middle rows never restored a root disk from a time with one voter, which `Rejoin` did not yet detect. It now does if the layout names other voters.
A copy of a whole data directory from that time has an old layout too, and cannot be detected.

## Wrong guesses and bugs

- **Large entries stalled.** SOFAJRaft bounds the number of requests in flight, not their bytes. Four
  entries of 32 MB overflowed the transport's 128 MiB queue, and each drop cost a timeout: 0-34 MB/s.
  A 16 MiB `SendWindow` for each peer alone gave 224-246 MB/s.
- **A 10 ms stagger did not prevent split votes.** Elections took either about 50 ms or 170-250 ms after
  the refusal. The likely cause: cold code makes a pre-vote take longer than the stagger, so both
  followers grant each other's. With the earlier voter refusing the later one's first pre-vote, all 20
  took 36-64 ms.
- **Renaming the term file** costs two journal commits, three times in an election. It is now overwritten
  in place. At a load average of 220 the median after the refusal was about 310 ms before and 110 ms
  after; at 70-100 the difference was lost among the split votes.
- Three SIGKILL runs on the overloaded machine showed fewer than five new leaders. The script did not
  yet record who led before the kill, so an incomplete start is only a guess. It did not recur in 16 runs
  that did record it.
