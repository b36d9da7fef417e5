# N12: a node was ready while its voting replica was empty

**Found by.** an independent tester (a model), on real processes.

**Symptom.** The source of a move lost its disk, and reported ready at once. The next lost disk then lost 260 of 261 acknowledged definitions.

**Cause.** Readiness covered only replicas that are in the placement both before and after the move. A source votes until the last step.

**Fix.** `VoterStatus` now decides for every replica on the node, from the voters that the shard's leader reports. After a start, each one that is or may be a
voter must have caught up, and a source counts until the layout drops it. A replica that opens later has lost nothing, so its copy does not end readiness.

**Rejected.** Requiring every new voter to have applied its log would have made a healthy node unready for a moment in each move and split.

**Cost.** A node that restarts with an empty disk during its own removal is unready until it has copied its shards again, or they have moved.

**Test.** `MoveTest.sourceWithALostDiskIsReadyOnlyOnceItHasCaughtUp`.
