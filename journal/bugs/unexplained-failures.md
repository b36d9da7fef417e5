# The failures that 0.6.0 left unexplained

A developer (a model) went through the failures that earlier entries had only guessed at. One led to [a bug of the product](hold-ends-before-its-chain.md), and two to [bugs of `factd verify`](verify-fails-by-itself.md).

## Traced

| Failure | What was run | Result |
| --- | --- | --- |
| [Seed 10089934](../raft-gate.md#the-final-run) stalled after two wipes. | The seed on 0.6.0, with the injector's decisions printed | A fault of the simulation. Node 1 was wiped at 1.465 s. At 1.604 s it was down, a voter of no group and without a layout, so it counted as caught up, and node 2 was wiped. With a running process required, the same run skips the second wipe and passes. Since 47af7f93 the injector waits for the node's readiness. |
| [A wait ended](../verification-evidence-path.md#wrong-guesses-of-the-checks) before the last of eight first runs. | A scenario with an input and its reader, three seeds each on 0.6.0 and on 08906a20 | The guess was right. While the input's first run is in progress, its new reader is not listed, and the wait ends before it. Once the reader has been blocked, both cover it. The reader has no value and reads no old one. The manual now says so. |
| [Seed 700250](../scale-live.md) had lookups of over 30 ms. | The seed on 8632a7c0, with 7, 8, 11 or 12 nodes | It fails again, and the 20 lookups that it names are all on node 11. With a relay fanout of 2 in place of 1, it passes. Seed 700100 passed unchanged, so it was not traced. |

## Reproduced in part

| Failure | What was run | Result |
| --- | --- | --- |
| [Lookups stopped for 10.6 s](../root-voters.md#results) and all shards for over 8 s, when a voter failed during a reboot. | The same faults on nine real nodes, and in virtual time with 27 shards and three root voters | The real nodes of 08906a20 had gaps of 0.6 s, in one run. In virtual time, on 0.6.0 and on 08906a20, the root group and 21 shards lacked a leader or a majority for at most 0.25 s. The other six resumed within 3 s of the rebooted node's start. So the protocol does not stop every shard. The old build was not run on four cores again. |
| [`factd verify --seed 6060022`](../verification-0.6.0.md#the-failed-runs) found no leader for 20 s. | Seed 2, also with five nodes and the default compilers, on 2 cores | Before the first node fault, shards lost their leaders, and for 25 s the monitor got no status. The shard threads ran for 31 s and waited 872 s for a core. The leaders are lost for lack of CPU time, which is a [known issue](../../docs/known-issues.md#memory-and-overload). Timing is not part of a seed, so the old run cannot be replayed. |
| A rerun of that seed reported 13 commits under expired leases. | A SIGCONT to a paused worker | The run recorded a pause that had ended early, and [no longer does](verify-fails-by-itself.md). The old history is gone, so its three unprinted reports stay unread. |

## Not traced

| Failure | What was tried | Why it stays open |
| --- | --- | --- |
| [25 leases arrived from a minority](../verification-0.6.0.md#earlier-builds) after 0.55 to 0.58 s. | Reading the checker | The history is gone, and the checker dates a lease by its arrival. So it cannot tell a late grant from a late delivery on a node that is seconds behind. `PausedLeaderTest` covers [the grant](paused-leader-grants.md). |
| [Five nodes were not ready](../verification-redesign.md#what-failed) after 90 s, and the last commits looked wrong. | A search of the journal | It names neither the seed nor the build, and the history is gone. Five starving nodes took 28 s to start in the run above. The two writes were not recorded, so no checker could have judged those commits. |
| Most of [the gate's 66 seeds](../raft-gate.md#state-of-the-gate) were not replayed. | 300 new seeds from 20,500,000, which passed | The journal has only their ranges, among 102,000 seeds on six builds. Three of those builds are named only as just before a commit. |
| The README of 0.5.0 named one simulated stall of unknown cause. | A search of the commits and the journal around d5c5277b, which added the sentence | None names the seed, the build or the symptom. That simulation had its own Raft, which is deleted. |

## Narrow margins

All three tests run in virtual time, so only a change of the code can fail them. Each ran with 30 seeds on 08906a20.

| Test | Margin | Cause |
| --- | --- | --- |
| `StarvationTest.chainCommitsWhileItsManyRatesChangeInTurn` | 4.5 to 6.6 s against 7 s | [A race between two shards](hold-ends-before-its-chain.md), which is fixed |
| `HeapBudgetTest.largeFactsAreRedefinedInStepsThatFitTheLog` | 21 entries in every seed | It asserts the exact limit, so it has no margin by design. [A sweep had exceeded that limit](sweep-doubles-log-limit.md). The run with 22 entries was not replayed. |
| `VoterChangeTest` | Its four tests that take a seed passed 270 of 270 runs. | The journal does not name the case. One set-up dropped the rejection of a reordered request, which 6898ad0e corrected. |

## Rules that rested on argument

No model checker has seen these rules. Each now has a patch in `consensus/mutations` that removes it, and a test that then fails.

| Rule | Patch | Test |
| --- | --- | --- |
| [Barrier](../barrier-quorum.md#rules) 1: a revision is stable in its own voters, or later ones | `stable-revision-counts-earlier-voters` | Existed |
| Barrier 2: a sender counts only with its own quorum | `barrier-ignores-sender-quorum` | Existed |
| Barrier 3: an accepted snapshot makes the quorum unknown | `accepted-snapshot-keeps-quorum` | Existed |
| Barrier 4: a leadership check needs each voter set | `quorum-omits-earlier-voters`, the only older patch | Existed |
| Barrier 5: a fence discards the open rounds | `barrier-round-survives-fence` | Existed |
| [Takeover](../takeover.md#model-check): a restarted replica adopts the pending term | `takeover-term-not-adopted` | New |
| Takeover: a barrier precedes it | `takeover-without-barrier` | New |
| Only a directory with a root log [rejoins without its layout files](../overlapping-failures.md#waits) | `empty-directory-skips-admission` | Existed |
| A node leaves the root group before the layout removes it | `removal-precedes-configuration` | Existed. It shows a stall, not a wrong answer. |

A test shows that a rule is in the code, not that the rules suffice.

## The order of Raft tasks

A server lets a replica's tasks [overtake its shard's backlog](elections-behind-a-backlog.md), and the simulation had one queue for both. From seed 28,000, nine seeds of eleven have the server's order.
The 300 seeds above include them. The scenario tests keep one queue.
