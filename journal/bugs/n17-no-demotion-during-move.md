# N17: no voter was demoted while its shard moved

**Found by.** an independent tester (a model), on real processes.

**Symptom.** A voter failed during a copy. A restart of another one, 20 s later, stopped the shard.

**Cause.** The copy ran inside a configuration change, and SOFAJRaft allows one at a time.

**Fix.** The copy goes to a learner ([N13](n13-source-deleted-before-copy.md)), and `MemberSteps` takes a demotion first unless it would leave a smaller quorum than the target has.

**Cost.** None.

**Test.** `LaggingMemberTest.newVoterIsALearnerUntilItHasTheLogAndDelaysNoDemotion`, `MoveTest.silentVoterIsDemotedDuringTheCopy`.
