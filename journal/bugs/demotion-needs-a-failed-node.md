# A demotion that needed a failed node stopped its group

**Found by** the developer (a model), as the cost of [an earlier fix](review-tests-1-demotion-without-majority.md).

**Symptom.** A second node failed in the last second before the demotion of the first. The group stayed down after the first had returned.
And no dead node was demoted beside a voter whose slow disk operations overlapped.

**Cause.** The joint configuration needs both remaining voters for each commit and election, and could not be withdrawn.

**Fix.** A leader that cannot commit its own joint entry appends the previous configuration again, before it steps down. It starts no transfer meanwhile.
A node counts as responsive for a second after its oldest disk operation has finished.

**Why it is safe.**

- Only a leader that has committed a joint entry of its own term appends the final configuration. So while the term that started the change has not, no log has it, and every quorum includes a majority of the previous voters.
- A later leader with the joint entry needs such a majority too. It is not elected if the withdrawal has committed, and otherwise replaces it.
- A leader that has inherited the joint entry withdraws nothing, because its predecessor may have appended the final configuration.
- A learner may be the only one that gets the withdrawal of its promotion. It does not campaign, so it votes for a log with the joint entry, as a removed voter does.

The Spin model has the new step. The entry is an ordinary configuration, which 0.6.0 follows, so it needs no feature level.

**Rejected.** A shorter interval of responsiveness only narrows the window.

**Cost.** None. If the leader itself fails during the change, the group is in the same state as after the demotion.

**Tests.** `PartialFailureTest.writesResumeWhenANodeReturnsWhoseDemotionBeganJustAfterASecondFailure` and `deadNodeIsDemotedBesideASlowDisk`, and three tests of withdrawals in `MemberChangeTest`.
