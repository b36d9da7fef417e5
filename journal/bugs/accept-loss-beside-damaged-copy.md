# `--accept-loss` did not start a shard that had a directory in `damaged/`

**Found by** a tester (a model), by reading. A test on real processes showed it.

**Symptom.** After all replicas of a shard were damaged, the shard stayed without a leader, although all nodes had `--force-members` and `--accept-loss`. The status recommended that flag.

**Cause.** A damaged copy proves that the group had a log, so no replica founds it again. That rule had no exception. It also blocked a shard that a split created again after a recovery had lost the first one.

**Fix.** A replica ignores damaged copies if the layout accepts the shard's loss, or if the group is new. The files stay where they are.

**Cost.** None.

**Tests.** `RecoveryTest.lossOfAShardWhoseReplicasAreAllDamagedCanBeAccepted`, `DamageTest.newGroupIsFoundedBesideDamagedCopiesOfAnEarlierOne`.
