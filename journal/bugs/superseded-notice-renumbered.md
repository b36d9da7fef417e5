# A recovery sends a superseded value again under a higher version

**Found by** an independent tester (a model), with four processes.

**Symptom.** A subscriber had a fact's new value. After `--force-members`, it got the previous value with a higher version, possibly with `is_unchanged`, although no evidence was lost.
It kept that value until a worker had recomputed the fact.

**Cause.** The [renumbering of unconfirmed entries](revived-notice.md) introduced it. The survivor's log ended with a commit that no later entry confirmed.
The epoch moved that commit above every lost version, including the one that had superseded it. An ordinary follower that has missed entries is enough.

**Fix.** A renumbered commit becomes a withdrawal, in its notice and in its record. The epoch makes every fact stale, so a new commit follows.
Keeping the old version can give that version two notices, and without any notice a subscriber would keep an older value until the recomputation.

**Cost.** After a recovery that lost nothing, the facts of each shard's last entries have no stale value until they are recomputed. A subscriber that had not received their commits gets only the withdrawal.

**Test.** `RecoveryEpochTest.recoveryGivesASupersededCommitNoHigherVersion`.
