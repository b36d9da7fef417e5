# The backup commands of 0.6.0 called a backup damaged after a rollout

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `upgrade finalize` and any rollout, `backup create` and `backup verify` of 0.6.0 failed with "shard-0.zst is damaged". The upgrade order keeps those commands in use at that time.

**Cause.** A shard's capture is its snapshot, which has the totals of a rollout from feature level 1 on. The format version of a backup did not rise.

**Fix.** A capture omits the totals. The rollout's row keeps their sum, and counts each shard from 0 again after a restore. The first fix lacked that, so a restored rollout missed moves.

**Rejected.** A higher format version. The message would be right, but the old job would still make no backup.

**Cost.** A restored rollout's counts lack the moves that its row had not yet summed, about those of the last second.

**Tests.** `BackupFormatTest` and `RolloutCountsTest`.
