# `--accept-loss` of a nonexistent shard stayed in the layout

**Found by** an independent tester (a model), by reading.

**Symptom.** None on real processes: a later split to that shard kept all 400 facts. By the code, a second recovery that lost that split and its files would have started the shard empty, without a new `--accept-loss`.

**Cause.** The flag may name a shard that the layout lacks, because the recovery may have lost its split. An entry was cleared only once its own shard served.

**Fix.** The root leader clears the list once every shard serves, and none reports a split beyond the layout.

**Cost.** None.

**Test.** `RecoveryEpochTest.acceptedLossOfANonexistentShardEndsWithTheRecovery`.
