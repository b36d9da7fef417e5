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

The cost: `RaftNode` reads eight private fields and calls four private methods. An upgrade of SOFAJRaft
must recheck that one class. A fork would have needed no reflection, but 85,000 lines in the repository.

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

In each of these runs every group had one election, and the preferred node won it. The sync takes about
0.15 ms of the 1.1 ms; the rest is mostly ten thread hand-offs, which would be the next thing to cut.
A group has four threads. Idle CPU was 0.14-0.24 cores with 100 ms heartbeats; they are now 200 ms.

Failover of the five groups that a node leads, until `onLeaderStart` on another node:

| Fault | Time |
| --- | --- |
| SIGSTOP | 1,005-1,033 ms; at a load average of 100, 1,037-1,182 ms (3 runs) |
| SIGKILL | 107-217 ms (4 runs), of which 71-153 ms pass before the peers see a refused connection |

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
