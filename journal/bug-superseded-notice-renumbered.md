# A recovery sends a superseded value again under a higher version

**Found by** an independent tester (a model), with four processes. **It is open.**

**Symptom.** A subscriber had a fact's new value. After `--force-members`, it got the previous value with a higher version, possibly with `is_unchanged`, although no evidence was lost.
It keeps that value until a worker has recomputed the fact. The notice has its original revision, which is lower than that of the new value.

**Cause.** The [renumbering of unconfirmed entries](bug-revived-notice.md) introduced it. The survivor's log ended with a commit that no later entry confirmed.
The epoch moved that commit above every lost version, including the one that had superseded it. An ordinary follower that has missed entries is enough.

**Not fixed.** The log does not show whether its last commit was delivered. Keeping its version can give that version two notices, and dropping its notice can lose one.

**Test.** `RecoveryEpochTest.recoveryGivesASupersededCommitNoHigherVersion` is expected to fail.
