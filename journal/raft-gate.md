# The replica layer, and the gate for the new Raft core

## Problem

The simulation ran a Raft of its own, with a disk that was durable at once. No seed executed the production code that applies entries,
takes snapshots or starts a recovery epoch, and none lost an unsynced write.

## Design

`dev.factd.consensus.replica` has everything that both hosts would otherwise write twice. It implements `ConsensusGroup` over ports for the
loop, the network and the storage, and has no thread, clock or I/O.

| Decision | Reason |
| --- | --- |
| Inputs only change the core. One flush at the end of the loop's iteration writes, sends and applies. | One append and one sync cover all inputs of an iteration. |
| The state machine runs on the replica's loop, in batches of 256 KiB. | No hand-off, and a long replay still yields. The simulation delays these calls as a fault. |
| A replica saves, downloads or loads one snapshot at a time. | No file changes under a reader, and an epoch never meets an open capture. |
| An epoch replaces the core with a new one. | The core needs no operation that moves its log index. |
| The rejoin rule has a timer only while it awaits a reply. | An idle group must cost nearly nothing. |
| A reply to a position query waits until the term is durable. | A founding voter that has reported a term must not return empty. |

The simulated disk makes writes durable at the end of a sync, and a crash keeps a random prefix of the others, which may end within an append.
Seeds draw requests of 64 bytes to 1 MiB, which forces reads from the disk, and 200 kB/s to unlimited bandwidth for each group and link.

## State of the gate

`FACTD_SIMULATED_RAFT=core` selects the core, for `simulation/run` and the module's tests. CI does not set it.

| Item | State |
| --- | --- |
| 1. 100,000 seeds | Seeds 200 to 999: 799 passed, in 96 s on two threads. Seed 377 stalled with "retried calls get no response"; the cause is unknown. On an earlier commit, seed 25 failed the oracle's check of a wait that a function version ends, which was not examined either. |
| 2. Regression tests with mutations | See the core's own tests. `simulation/mutations` has not run on the core, and `rule-07-no-term-check` patches the old Raft. |
| 3. Existing tests | 19 of the simulation's 1,086 test cases failed on the first run; see below. |
| 4. Review | A model that had not written the core read its first version for the rules of the dissertation: votes and terms durable before messages, commits only in the leader's term, a leader that counts itself after its sync, truncation during a sync, joint changes, and snapshots that overtake entries. It found no violation. It did not have the text open. |

| Failing test | Cause |
| --- | --- |
| `SnapshotMemoryTest` (3 methods) | The tests need a compaction within 150 small entries. `snapshotEntryCount` was converted at 256 bytes an entry, and now at 100, which leaves 3 of 9 cases failing. |
| `LaggingEvidenceTest.deposedLeaderWithoutSweepDoesNotReportStaleInputAsValid`, `WithdrawalTest.*DeposedLeader*` (2) | Their set-up needs a leader that keeps its role for seconds without a majority. The core steps down after one election timeout, and ignores `stepDownTimeoutNanos`. |
| `LargeInputTest.factWithLargeRemoteInputsCommitsAfterFewRuns` | Three runs, where two are allowed. Unexamined. The simulated links report a round trip of 0, which is a suspect. |

## Remaining plan

1. Explain the stall. Give `RaftConfig` a separate timeout for the quorum check, and report round trips in the simulation.
2. Run the mutations and the 100,000 seeds. Then delete `LegacyReplica` with `Election`, `Follower`, `Replicator`, `MemberChanges`, `Applier` and
   `RaftLog` in `simulation.consensus`, and merge `CoreReplica` into `Replica`.
3. Share a link's bandwidth among its groups, and add a fault that hangs one disk. A sync is now as slow as a message, so the benchmark in virtual time would count it twice.
4. The layer lacks the adapter's early snapshots, which save disk space while a log grows slowly, and it has no unit tests of its own.
