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

## The simulated hardware

| Part | Model |
| --- | --- |
| Syncs | One at a time for each replica, as in production. Writes are durable only at its end. |
| Crash | It keeps a random prefix of the unsynced writes, which may end within an append. The log's checksums turn a torn write into that. |
| Slow and hung disks | A fault adds a mean delay of 1 to 300 ms to all operations of a node, or blocks them for up to 4.8 s. A disk that hangs for a whole storm is one of the lasting faults. |
| Links | 200 kB/s to unlimited for each pair of nodes, shared by the entries and the snapshot chunks of all groups. Requests of 64 bytes to 1 MiB force reads from the disk. |
| Deposed leaders | `RaftConfig.stepDownTimeoutNanos` lets a leader keep its role for 5 s without a majority. Three scenario tests need that, and half of the seeds use it. |

The simulation's own Raft is deleted. A sync used to be as slow as a message, so a faulty network also stalled the disks, and the benchmark in virtual time
would have counted each sync twice.

## What the seeds found

| Symptom | Cause |
| --- | --- |
| A VALID value that no surviving write explained | Not a wrong answer. The next row's error ended the phase, and the oracle then ran without knowing which writes had survived. |
| "subscription does not exist" after a recovery | A new shard merged two imports; see [bugs/recovery-hides-losses.md](bugs/recovery-hides-losses.md). |
| A group that never committed after `--trust-disk`, in about 1 seed of 1,000 | The download of one epoch's snapshot ended after its replica had won a later term, and replaced the log under that leader. `ReplicaScheduleTest` found it first. |
| "no current majority can admit" for ever | The wait was right, but the one node that needed `--trust-disk` did not say so once it had a lower bound. |
| A shard that waited for a removed node | [A move ended while its source still voted.](bugs/move-ends-with-its-source.md) |
| Two leaders in one term | A flaw of the new [takeover](takeover.md#model-check), not of the core. |
| Waits that ended with a dependent uncovered | The oracle counted a retried write at the wrong revision. |
| A restarted only voter that waited for ever | The simulated network lacked the reply of the handshake, which tells a process to raise its generation. |
| Three voters where one was expected | The simulated restore dropped the mark of an explicit replica count. |
| A recovered value from before the last converged write | My hung-disk fault outlasted the end of the faults, which the oracle of recoveries relies on. |

To confirm these causes, I applied only the fixes to the commit on which eight of the seeds had failed. All eight then passed.

I expected the ported scenario tests to need work. Once leaders could keep their role, the rest failed only on narrow margins, which later timing
changes removed: `StarvationTest.chainCommitsWhileItsManyRatesChangeInTurn` (7.1 s against 7), `HeapBudgetTest.largeFactsAreRedefinedInStepsThatFitTheLog`
(22 entries against 21) and one case of `VoterChangeTest`. I did not find out why, so they may fail again. `SnapshotMemoryTest` now writes 300 entries, not 150,
to force its compaction.

## State of the gate

The core became the only Raft after 102,000 seeds. They ran on six builds while the engine was being replaced, not on one commit, and 66 failed.
None failed in `consensus.raft` or `consensus.replica`.

| Build | Seeds | Failed |
| --- | --- | --- |
| Just before f5068177 | 1 to 6,000 | 1 engine stall, 2 faults of the simulation |
| 6713f2fe | 16,000 from 240,000; 24,000 from 300,000; 10,000 from 400,000 | 26 engine stalls, mostly with a small heap; 1 fault of the simulation |
| Just before 7f895840, which adds takeovers | 2,000 with overlapping failures | 21 crashes of the engine's new index |
| e7f9b3bc | 18,000 from 500,000; 10,000 from 600,000 | 5 moves that ended early, 6 rollouts that outlasted their timeout, 1 stalled rollout, 1 fault of the simulation |
| Just before 1b2cb88f | 16,000 from 700,000 | 1 takeover with two leaders in a term, 1 slow rollout |

Each cause has a fix. The seeds of the takeover, the moves and one fault of the simulation passed on their own builds with only that fix. The others were not replayed; their symptoms
have not recurred.

Of 26,000 further seeds, on b86341c9 and shortly after, one stalled in a listing, which has a fix too. On 81223e58, 8,000 seeds from 1,400,000 and 1,600 with overlapping failures all passed.

| Item | State |
| --- | --- |
| 2. Regression tests with mutations | [raft-core.md](raft-core.md#tests) lists them. CI runs `consensus/mutations/run`. Item 9 of the list, a removed voter that campaigns, has another rule here. |
| 3. Existing tests | They pass on the core. |
| 4. Review | Two models that had not written the core read it. The second wrote `ReplicaScheduleTest`, which found two stalls after recoveries. |

## One build

The gate's 100,000 seeds on one commit have not run: the idle time of a shared machine allowed about 45,000, from 3,000,000. The build was e883581c before its rebase over 28e09e4d.
It has rolling upgrades and `factd node trust-disks` among its faults. Eleven seeds failed. A build of the next hour passed 11,000 of 11,000, from 4,000,000.

| Seeds | Cause | Fix |
| --- | --- | --- |
| Six, such as 3038239 | Each repeated `trust-disks` added 1 s to the epoch, which was up to 9 s ahead of the clock. A restore in that time took a lower base version, and applied a retry twice. | A node refuses the command while its term would be ahead of the clock. All six then pass. |
| 3035196 | A wiped node rightly waited for an operator beside an uncommitted change of voters. The simulated operator looked only at the committed voters. | It also looks at the newest log. |
| 3026000 | A demoted voter was not promoted for 90 s, while a rollout saturated links of 200 kB/s. It is ready once the rollout has ended. Its node also counted as silent every 20 s, for an unknown reason. | **None.** |
| 3043708, 3045447 | The upgrade is not finalized, as in 3035196. | Not examined. |
| 3045729 | With a small heap, two facts are not repaired. | Not examined. |

Seed 711264 of a later build expected a refused subscription after an epoch of a shard that had not yet imported its facts. That is a false alarm, by reading. Ignoring every shard that splits off in the phase would also hide real losses, so the oracle is unchanged, and such a seed still fails.

## Remaining

- Run 100,000 seeds on one commit. A core does 2 to 3 a second, and the profile is flat.
- A downloading or loading replica's disk errors, and a sync that fails, are tested only on real files.
