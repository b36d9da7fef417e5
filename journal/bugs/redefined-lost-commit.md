# A fact that was redefined after a recovery got no withdrawal for its lost commit

**Found by** an independent tester (a model), on real processes.

**Symptom.** A recovery lost a fact's first commit. The fact was redefined and then failed, and its subscriber kept the lost value.

**Cause.** A fact without a commit was withdrawn only if its definition preceded the epoch. A redefinition hid that, and so would a lost definition that is made again.

**Fix.** No record shows which keys had lost commits. So in a cluster that has had a recovery, every fact's first failure is withdrawn.

**Cost.** In such a cluster, one notice and one version for each fact that fails before its first commit.

**Test.** `RecoveryEpochTest.factThatIsRedefinedAfterTheLossOfItsFirstCommitIsWithdrawn`.
