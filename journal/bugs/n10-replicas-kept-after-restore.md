# N10: after a restore, a removed node kept its replicas

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a cluster restored from a backup that had a recovery epoch, a removed node moved its replicas to `orphaned/`.

**Cause.** A node concluded that it had missed a recovery if the evidence's epoch exceeded its layout's generation. A restore keeps the epoch,
and starts the generation at 2, so that was always true.

**Fix.** The node compares two generations, and no longer reads the evidence's epoch. This came with the fix of [R3](r3-lost-split.md).

**Cost.** None.

**Test.** `ReplicaManagerTest.restoredEpochDoesNotKeepAReplicaThatMovesAway`.
