# A deposed leader's report withdrew a fact

**Found by** a developer (a model), by reading the code. A scenario test confirmed it. It was not shown on real nodes.

**Symptom.** A shard's new leader defined and committed a cost. A later write made a quote read that cost. The quote's node had not heard of the election, and asked the old leader, which
reported the cost as undefined. The quote was withdrawn. The same happened if the cost had failed under the old leader, and its retry had succeeded under the new one.

**Cause.** A report names a revision at which its cause held, and the reader trusts one that is not older than its run. A deposed leader still receives revisions, and neither a first definition nor a commit is one.

**Fix.** A report with a higher cause revision is sent only after a leadership check that started after the leader saw that cause. The leader then reads the status again, and sends it with the revision from before the check.
It keeps only a hash and a revision meanwhile. Holding the whole channel would have been simpler, but would have kept large values in the heap.

**Cost.** A failure or a missing definition takes one more barrier for each fact through which it spreads. Up to 128 facts share a check. Commits are not delayed.

**Tests.** In `WithdrawalTest`: `inputThatOnlyADeposedLeaderLacksCausesNoWithdrawal` and `failureThatOnlyADeposedLeaderHasCausesNoWithdrawal`.
