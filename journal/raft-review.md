# The independent review of the Raft core

## Problem

The new core may replace SOFAJRaft only after someone who did not write it has compared it with the Raft dissertation, and has tried to break it.
A model did that for `consensus.raft`, `consensus.replica`, `consensus.rejoin` and `raft.host`. It read the dissertation's sections on elections, replication, safety, persisted state,
membership, snapshots, pre-vote and read-only queries, and the errata. The transfer of leadership was checked from memory.

## Verdict

No schedule violated safety. Two stalls were found, and one race that could mix two terms in a request. All are in parts that the dissertation does not have.

| Finding | Found by | Fix |
| --- | --- | --- |
| The download of one epoch's snapshot ends after its replica has won a later term, and replaces the leader's log. That leader sends heartbeats for ever, and commits nothing. The download only has to outlast an election. | 11 of 1,500 seeds | The replica steps down. If it had helped to start a later epoch, it raises its lower bound. |
| A survivor that restarts with `--force-members` acknowledges an entry without storing it, and the only log with that entry is then replaced. Forced rounds never lowered the bound again, so nobody campaigned until that node restarted. | 1 of 1,500 seeds | Such a replica returns to ordinary rounds. |
| A read from the disk takes entries one by one, and only the last was compared with the log. A truncation between two of them needs a thread that stalls through a whole election. | Reading | Every entry is compared. |

The reviewer had seen the first case while reading, and had dismissed it as too rare. But the snapshot of a large shard always takes longer than an election.

## What was checked

| Topic | Result |
| --- | --- |
| Order of writes | Each message waits for its term and vote, and an acknowledgement for its entries. A snapshot follows all earlier writes. A log that a crash leaves beside a newer snapshot is emptied at the start. |
| Truncation | A running sync is capped at the truncated index, and queued acknowledgements of an earlier term are dropped. |
| Commits | Only entries from the leader's first one on are counted, and the leader counts itself after its sync. A follower commits only a position that its log contains. |
| Members | A configuration applies from its append. A change waits for a commit in the leader's term, and voters change through a joint configuration, so the erratum on single-server changes does not apply. |
| Transfer | A leader that has refused an entry always ends its term, so no append is silently skipped. |
| Barrier | The voting term and the quorum are published before the message that depends on them. A replica with an unloaded snapshot has no quorum. |

Two rules differ from the dissertation on purpose:

- It lets a server campaign while its own removal is uncommitted. Here that server never campaigns, and votes for any log that has the joint entry. That is safe,
  because every later commit has a majority of the new voters, which the candidate needs too.
- It has a follower ignore vote requests while it hears a leader. Here only pre-votes are refused. A removed server never gets past its pre-vote, and nothing relies on a lease.

Two limits remain. A learner whose syncs take over half an election timeout is not promoted while entries keep arriving. A leader whose disk hangs keeps its role for ten timeouts,
during which the followers commit without it.

## The test

The core's own random test has a rejoin rule that trusts every disk, and the rejoin simulation has its own Raft. `ReplicaScheduleTest` runs whole replicas, of 3 or 5 voters and up to 2 learners.
Each seed has 200 overlapping faults: crashes that lose writes, empty and old disks, pauses, partitions, messages that arrive up to 20 s late, slow disks and snapshots, transfers,
demotions, [takeovers](takeover.md) and replaced voters. It ends with `--trust-disk` or `--force-members` under further faults. After every iteration, it checks that no leadership check or barrier could give an old answer.
It does not have the files, the transport, replaced processes or the deletion of replicas.

| Mutation | Seeds of 150 that fail |
| --- | --- |
| A replica catches up with its first entry | 150 |
| The voting term is not published | 37 |
| A restarted voter ignores its lower bound | 9 |
| An acknowledgement does not wait for the sync | 1 |
| An entry of an earlier term is committed by counting | 0; `ReplicationTest` has that schedule |

A quorum with only the applied configuration failed no seed, because one voter changes at a time. So each acknowledgement now also compares the published quorum with the log. Of 60 seeds,
that mutation then fails 60, a quorum that stays known while a snapshot loads 57, and one that is published after the flush 25.

With the first fix, seeds 0 to 11,499 had no violation of safety, and no stall but one kind. Seven of them restart the only voter of a forced group before it has promoted another.
That wait is intended, so the test follows the status and passes `--trust-disk`.

A wrong guess: the first version demoted two of five voters, and then lost two disks. The product never lets a quorum shrink below a majority of the replica count, so that stall was the test's fault.

The review and 1,500 seeds with about 250 takeovers missed a flaw of the takeover that gave one term two leaders. The [simulation found it](takeover.md#model-check). This test checks only
leaders that have committed, and it makes no schedule aim at a pending grant.
