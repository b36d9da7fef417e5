# A rollout took old failures for new ones after a restore or recovery

**Found by** an independent tester (a model), on real processes.

**Symptom.** Ten facts had failed before the rollout. After a restore, it paused with "4 facts fail with version 2".

**Cause.** A failure is new if its withdrawal is later than the rollout's start. After a restore or recovery, every failure is withdrawn again, because a subscriber may hold a lost commit.

**Fix.** The second withdrawal keeps the version of the first in the record's annotations, and the rollout compares that. A fact without a commit counts by the rise of the total, as in any other cluster.

**Rejected.** Accepting all failures at a restore. It would accept those of the new version too.

**Cost.** From feature level 1, about 20 bytes for each fact that stays FAILED across a restore or recovery.

**Test.** `RolloutCompletionTest.recoveryKeepsOldFailuresAcceptedAndNewOnesNot`.
