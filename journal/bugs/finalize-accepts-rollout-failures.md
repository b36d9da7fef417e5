# `upgrade finalize` accepted the failures of a rollout that had paused under 0.6.0

**Found by** an independent tester (a model), on real processes.

**Symptom.** After the upgrade, a repeated `function rollout --wait` completed with exit status 0 while a moved fact was FAILED.

**Cause.** The first report at feature level 1 cleared the count of accepted failures, because level 0 omits the facts with an undefined input. The next poll then accepted all failures so far.

**Fix.** That report adds those facts to the count instead. Failed dependents from before the finalization are still accepted, since level 0 does not count them.

**Test.** `RolloutCountsTest.finalizationAcceptsNoNewFailure`.
