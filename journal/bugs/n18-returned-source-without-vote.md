# N18: a node that returned during the rebuild of its replica was ready without a vote

**Found by.** an independent tester (a model), on real processes.

**Symptom.** All four nodes were ready, and one failure then stopped the shard.

**Cause.** The shard's leader followed only the move's target, which lacks the source, and readiness skipped the source.

**Fix.** Until the destination votes, `DemotionPolicy.planShardMembers` demotes and promotes the source like any voter, and its node is ready only with that vote.
Afterwards the source never rejoins, because the layout may let it delete its replica at any time.

**Cost.** None.

**Test.** `MoveTest.sourceThatReturnsIsReadyOnlyWithItsVote`.
