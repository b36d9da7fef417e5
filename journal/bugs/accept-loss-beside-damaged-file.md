# `--accept-loss` stopped at a damaged file of that shard

**Found by** reading, and confirmed on a real node.

**Symptom.** The node exited, advised a restore, and refused the next start with the same flags. With one replica, no start could give the shard up.

**Cause.** With a recovery flag, or without another voter, a damaged replica refuses to start, because it may be the only copy. That rule ignored the operator's consent to lose this shard.

**Fix.** A shard that `--accept-loss` names moves its damaged files to `damaged/`. For any other shard, the error names that flag.

**A fault of that fix.** An independent tester (a model) found that it also applied to a shard that the layout adds again after a lost split, without the flag.
Both had shared one mark. A new group is now excluded (`DamageTest.newGroupOfOneRefusesItsDamagedFiles`).

**Cost.** None. The files are kept.

**Test.** `RecoveryTest.acceptedLossSetsTheDamagedFilesOfThatShardAside`.
