# operator-4: a commit that a recovery had lost was never withdrawn

**Found by** an independent tester (a model), on real processes.

**Symptom.** A fact was withdrawn, committed again, and lost that commit in a recovery. It then failed, and its subscriber kept the lost value.

**Cause.** A withdrawal needed a stored commit that was not withdrawn yet. A lost first commit had the same effect.

**Fix.** After an epoch, a fact that fails is withdrawn once if its last withdrawal, or its definition without a commit, precedes the epoch. A withdrawal's version is
compared with the shard's own counters. The root group's epoch would not do, because a shard that had none keeps its low versions, and would withdraw at every failure.

**Cost.** One more notice for each such fact and recovery, also if nothing was lost.

**Test.** `RecoveryTest.failureAfterARecoveryWithdrawsALostCommit`.
