# The backup commands of 0.6.0 called a backup damaged after a rollout

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `upgrade finalize` and any rollout, `backup create` and `backup verify` of 0.6.0 failed with "shard-0.zst is damaged". The upgrade order keeps those commands in use at that time.

**Cause.** A shard's capture is its snapshot, which has the totals of a rollout from feature level 1 on. The format version of a backup did not rise.

**Fix.** A capture omits the totals.

**Rejected.** A higher format version. The message would be right, but the old job would still make no backup.

**Cost.** After a restore, a rollout's counts of changed and unchanged values start at 0.

**Test.** `BackupFormatTest`.
