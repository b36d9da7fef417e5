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
(22 entries against 21) and one case of `VoterChangeTest`. [The causes](bugs/unexplained-failures.md#narrow-margins) were found later. `SnapshotMemoryTest` now writes 300 entries, not 150,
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

The first attempt at 100,000 seeds ended early: the idle time of a shared machine allowed about 45,000, from 3,000,000. The build was e883581c before its rebase over 28e09e4d.
It has rolling upgrades and `factd node trust-disks` among its faults. Eleven seeds failed. A build of the next hour passed 11,000 of 11,000, from 4,000,000.

| Seeds | Cause | Fix |
| --- | --- | --- |
| Six, such as 3038239 | Each repeated `trust-disks` added 1 s to the epoch, which was up to 9 s ahead of the clock. A restore in that time took a lower base version, and applied a retry twice. | A node refuses the command while its term would be ahead of the clock. All six then pass. |
| 3035196 | A wiped node rightly waited for an operator beside an uncommitted change of voters. The simulated operator looked only at the committed voters. | It also looks at the newest log. |

## The seeds that had stayed open

Each still failed on its own build, which was rebuilt for that, and each passes there with only its fix. A fix that changes the timing from the start proves little by passing, so the cause comes from the trace.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 711264 | **A bug of the product**, which had been read as a false alarm: [a new shard can lose its import](bugs/new-shard-loses-its-import.md). | The import interrupts the subscriptions. |
| 4013500 | One follower's disk hung, so three shards committed over one link of 200 kB/s. Of 17.7 MB of entries on it, 7.8 MB were second copies. Probes queued behind an entry of 1 MB, one overtook it, and its rejection made the leader repeat everything in flight. | **In the product:** a follower acknowledges its whole log if that ends in the leader's term. Second copies are now 11% of the bytes in that seed. |
| 3026000 | The simulated storage reported a state of 0 bytes, so a leader compacted every 800 bytes. The restarted replica downloaded one snapshot after another for 100 s, and each was obsolete on arrival. | A state whose download takes over a second gets the log length of production. `SlowLinkTest` |
| 3041364, 3045729 | The oracle. A restore clears its known versions, and after `trust-disks` it took those as the bound of old notices. So it awaited the withdrawal of a commit from before the restore, which had happened before the subscription. | The bound is at least the version at the crash, as in other recoveries. |
| 3045447 | The simulated operator, as in 3035196. | The same fix. |
| 3043708 | The simulated operator. One of two root voters was wiped 7 ms after its election. The other had restarted and caught up, but had passed no barrier, so it sent no layout. The status named `--trust-disk`. | The operator follows the status in exactly that case. |
| 700100, 700250 | Not replayed; 5 of 1,200 new seeds with 7 to 12 nodes had the symptom, and one was traced. The simulation's relay fanout of 1 made a chain of eight relays, and each added about 4 ms to a barrier. Production has a fanout of 12. | Those seeds use a fanout of 2, and keep the 30 ms. |
| 5001473, new | Two leaders in one term, beyond the guarantees. The fault injector wiped a second of three replicas while the first, demoted and on an old disk, had never been ready. | A demoted replica counts as damaged until it has caught up. |

**Wrong guesses.** For 4013500 I first blamed the size of the entries, then a follower that was still catching up; counting the bytes of each log index showed the copies. Connections keep their order, so
production meets that case mainly when a probe overtakes forwarded entries. I left the reordering in the simulation. The note that the node of 3026000 "counted as silent every 20 s" did not reproduce: it was
silent once, for a moment, 7 s after a start that followed a failed one.

**Rejected.** For 3043708, a node that has caught up could send the layout before its first barrier. That closes a window of milliseconds, and would change a rule that protects against a dropped majority.

**Entry forwarding.** From seed 25,000, about every 31st seed has more root learners than voters. Lower seeds, which the tests and mutations use, keep their layouts.

## The final run

Seeds 10,000,000 to 10,099,999 ran in 50 chunks of 2,000, in an hour on a shared machine: 99,997 passed and 3 failed. The passing seeds had 1,761,137 faults, 28,132,211 commits and 257,751,083 lookups.

**They did not all run on one commit.** The first 62,000 ran on b44eba4f, and found a bug. The other 38,000 ran on the code of 67078144, whose only difference in the simulated modules is the fix, ten lines in `Rejoin`.
Only a trusted replica with one voter reaches those lines. So the 2,877 seeds among the first 62,000 that have one founding node and end with a recovery or restore ran again with the fix, and only 10059087 failed again.

| Seed | Result | Cause | State |
| --- | --- | --- | --- |
| 10046522 | Violation | [Both hosts of a moving shard led it](bugs/trusted-move-has-two-only-voters.md) after `--trust-disk`. | Fixed |
| 10059087 | Stall | A fact had failed on all three workers, and its retries were up to 30 s apart when two workers broke. One of those had fewer than three failures in a row, so the retries alternated between it and the next worker in the list, the other broken one. With a longer timeout, the storm ended after 152 s. | A known issue, with a test |
| 10089934 | Stall | The fault injector wiped two of three disks within 140 ms, and the nodes rightly waited for an operator. By reading, it took the first node as caught up: that was demoted and still down, and its empty disk had no layout that lists its replicas. | [Traced and fixed later](bugs/unexplained-failures.md). |

On the builds between the fixes above and the final run, 24,000 seeds from 5,300,000 passed. After those fixes, all 34 mutations of the simulation were caught within the first 400 seeds.

## Remaining

- A downloading or loading replica's disk errors, and a sync that fails, are tested only on real files.
