# A Raft core without threads or I/O

## Problem

SOFAJRaft owns its threads and its clock. A small entry took 26 context switches, and the simulation had to test a second Raft.
[consensus-library.md](consensus-library.md) describes the library and its workarounds.

`dev.factd.consensus.raft` is one replica's Raft as a state machine. `dev.factd.consensus.replica` drives it, for production and for the simulation.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| Question | Choice | Rejected |
| --- | --- | --- |
| Outputs | Calls to one interface. A flush makes at most one append and one sync, and messages leave only then. | A returned batch object, which every iteration would allocate and unpack |
| Durability | The core holds each message until its term, vote or entries are synced. A leader sends before its sync, and counts itself after it. | Leaving that order to each host |
| A sync that finishes after a truncation | The truncation lowers the index that each running sync covers. | Comparing index and term: the same entry can be replaced and then written again |
| Lost entries | An empty request follows them on the same ordered lane, and only its rejection repeats them. | A resend timeout, which must guess the link's bandwidth |
| Idle groups | One heartbeat a second, and a timeout of 4 s. The host reports failed nodes, and the first voter campaigns 5 ms later. | No heartbeats: a lost wake-up would leave a group without a leader for ever |
| Applying | The host pulls committed entries. Durable entries beyond the cache's limit are read back from the disk. | Refusing entries while the state machine lags, which makes the leader repeat them |
| Changes of voters | Joint consensus, in effect from the append. Stored logs have such entries, and the rejoin rule needs them. | Single-server changes |
| A voter whose own removal is uncommitted | It does not campaign, and votes for any log that reaches the joint entry. | The dissertation's rule that it campaigns. A restarted voter does not query it, so it could win with a forgotten vote. |
| A paused process | The core's clock skips the time long after its requested flush, so no timeout expires. | Ticks, which cost CPU time in idle groups |
| A hung disk | After 10 s without a finished sync, a leader transfers its leadership and no replica campaigns. Commits wait once the leader's unsynced entries fill the cache. | A sync before each heartbeat |

The core has no ReadIndex. The barrier confirms a leader from `getTerm` and `getQuorum`; see [barrier-quorum.md](barrier-quorum.md).

## Cost

`experiments/raft-core/CoreCost.java` commits one entry at a time on three cores, without a disk or a network. Together they took 1.0 to 2.0 µs of CPU time and
allocated 1.7 KB for each entry, in four rounds of 2 million entries on a shared machine. The target for a whole entry is 550 µs, so the core was not tuned.

## What went wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| A leader that heard no follower stepped down, but its idle followers refused all pre-votes for 4 s. | A scripted test | A pre-vote from the leader counts as its failure. |
| Each granted pre-vote delayed the voter's own campaign, so a candidate that got no replies could delay it without end. | Reading, after that test | Only the first grant delays it. |
| A heartbeat reply that showed a divergent log stopped the entries until a probe was accepted. In lockstep, the next reply stopped them again, for ever. | Random seed 43,345 | The probe no longer stops the entries. |
| A leader whose disk was slower than its followers' kept every unsynced entry in memory. | Reading | Commits wait above the cache's limit. |

The first checker asked whether a majority had an entry when any replica first applied it. That was wrong: a follower may lack the configuration under which the
leader committed it. It now checks the leader's decision, and also that the entry has the leader's term.

## Tests

`RandomScheduleTest` interleaves messages, partial writes, crashes, snapshots and changes of members on two to six replicas. Its disks lose only unsynced writes.
Old and empty disks need the rejoin rule, and are left to the whole-cluster simulation.

`consensus/mutations/run` breaks one rule at a time, and checks that the scripted test named in the patch fails. The rules come from bugs of other implementations.

| Rule | Mutations |
| --- | --- |
| Term and vote are durable before a message | `vote-precedes-sync` |
| An old disk does not vote, and is repaired | `recovering-replica-votes`, `match-index-never-decreases` |
| Counting commits no entry of an earlier term | `earlier-term-committed-by-count` |
| Duplicates truncate nothing, and only a verified prefix commits | `duplicate-request-truncates`, `unverified-suffix-committed` |
| Outdated replies, votes and configurations do not count | `earlier-term-reply-counts`, `earlier-term-vote-counts`, `learner-vote-counts`, `cancelled-pre-vote-counts`, `truncated-configuration-stays` |
| Only a finished sync counts | `late-sync-covers-replacement`, `leader-counts-unsynced-entry` |
| A change waits for a commit in the term, and needs both majorities | `change-precedes-term-commit`, `joint-commit-ignores-old-voters` |
| A promoted learner votes before it knows | `learner-refuses-votes` |
| An uncommitted removal blocks no election | `removed-voter-blocks-election` |
| A new single voter or a removed leader confirms nothing alone | `quorum-omits-earlier-voters`, `removed-leader-keeps-leading` |
| A compaction passes a throttled follower, and the window is reset | `window-survives-restart` |
| Late snapshots and one-way partitions | `stale-snapshot-resets-log`, `pre-vote-ignores-leader`, `leader-skips-quorum-check` |
| A crash during an installation or a reset of the log | `restart-keeps-superseded-log`, `interrupted-reset-ignored` |
| A snapshot or a bound that outlives its recovery epoch | `late-snapshot-keeps-leader`, `forced-replica-keeps-raised-bound` |
| Torn tails, damage and failed syncs | `torn-tail-counts-as-damage`, `damage-counts-as-torn-tail`, `failed-sync-not-rewritten` |
| A replica that is deleted and opened again | `recreated-replica-hides-members` |

## Remaining

- Heartbeats are sent for each group, not for each pair of loops. [raft-host.md](raft-host.md) has the idle cost of 1,024 replicas.
- A leader steps down after one timeout without replies.
