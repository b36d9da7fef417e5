# operator-8: half of a splitting shard was refused after `--force-members`

**Found by** an independent tester (a model), on real processes.

**Symptom.** All nodes of a new shard were lost while it copied its facts. The survivors had every fact, and refused the frozen half.

**Cause.** The recovered layout kept the pending shard on the lost nodes, so the freeze never ended.

**Fix.** The epoch's layout places a pending shard without a survivor on the survivors. It copies the facts again.

**Cost.** None.

**Test.** `ShardFoundingTest.pendingShardWithoutASurvivorIsPlacedAgain`.
