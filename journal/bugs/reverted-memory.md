# K7: a machine that was reverted to a snapshot of its memory served old data

**Found by** a developer (a model), as a limit of the [incarnations](../incarnations.md). Another showed it on three real processes, with CRIU.

**Symptom.** The root leader's memory and disk were saved. It acknowledged `rate = new`, was reverted, and accepted a write of another key. From then on it returned `old`, and the other two nodes `new`.

**Cause.** The process keeps its incarnation and has not restarted, so it is neither fenced nor does it rejoin. As a leader, it appends other entries with the index and term of its lost ones, and Raft takes those for equal.

**Fix.** Each process counts the frames that it has received from each peer, and reports that count to the peer. The peer returns the highest report in each hello. A revert breaks the connections, so a
handshake precedes any new message. A process that gets a report above its own count stops, and marks its replicas as damaged, since it may already have appended. They rejoin empty at the next start.

| Option | Verdict |
| --- | --- |
| Compare the uptime, or the frames sent | Both keep growing after the revert, on the dead connections, and can pass the lost value before a handshake. |
| One count for all peers | A peer that knows nothing raises it, and hides the revert from the next one. |
| The peer compares the counts | A hello can be older than a report on another connection, which would stop a healthy node. A process's own count only grows. |
| Only restart the process | Its log may have the conflicting entries. |
| **The frames received from each peer, compared by their receiver** | Chosen |

| Runs with CRIU | Values on the reverted node and the two others |
| --- | --- |
| Without the fix, twice | `old`, `new`, `new` |
| With it, twice | `new` on all |
| With it, and no history after the snapshot | Nothing is detected, and no node stops. |

**A regression.** An independent tester (a model) stopped a whole cluster with the first version. A replacement node on the old node's address answered 1 s late, and so got reports that were meant for the old node.
It returned them as its own, and every member discarded its replicas. A report now names its process and the counted node, and is compared with that count only.

**Cost.** An atomic increment for each received frame, 33 bytes at most every 10 ms on each connection, and 28 bytes in a hello. The CPU time was not measured.
The reports are in a heartbeat's payload and at the end of the hello, from feature level 1 on. Nothing is detected before `upgrade finalize`.

**A second regression, which is open.** If all machines are reverted to snapshots of different instants, all but the newest discard their replicas, and the cluster needs `--force-members`. 0.6.0 continued, and could then diverge.
`DamageTest.revertOfMostMachinesLeavesAMajorityOfReplicas` is expected to fail. Two attempts kept the followers' replicas, and let that cluster continue. Both failed another tester's case, with `old`, `new`, `new`:

| A replica was kept if | Why that is wrong |
| --- | --- |
| It had not voted for itself in its stored term | A leader can append, and then learn a higher term from a peer that has no report. |
| Its last entry also had that term | That peer appends its own entries after the conflicting one. |

A set in memory of the groups that the process has ever led would be safe. It was not built.

**What remains.** A peer that has heard nothing since the snapshot [cannot know](../undetected-recoveries.md). One that has restarted has forgotten the reports, which are only in memory.
If the node itself has restarted since the snapshot, the reverted process exits as a replaced one, and marks nothing, because its successor may use the same volume.

**Tests.** `RevertedProcessTest`, in which a second transport gets the incarnation of the first, and `DamageTest` with `REVERTED_PROCESS`. `revertIsDetectedBesideAPeerThatWasCutOff` is expected to fail.
CRIU needs root privileges, so the run on real processes is not among the tests.
