# N7: the `--force-members` procedure hung if a split was running

**Found by** an independent tester (a model), on real processes.

**Symptom.** `factd node wait` and the first `factd node add` did not return.

**Cause.** The target shard count made the cluster count as rebalancing, but a split needs as many nodes as replicas.

**Fix.** Only a split that runs or can start counts. A split whose parent has already frozen starts on the nodes that exist, because its keys are unavailable until then.

**Cost.** None.

**Test.** `ShardFoundingTest.splitThatLacksNodesIsNotRemainingUnlessItsParentHasFrozen`.
