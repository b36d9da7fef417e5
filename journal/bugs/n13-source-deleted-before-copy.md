# N13: a move deleted the old replica while the new one was empty

**Found by.** an independent tester (a model), on real processes.

**Symptom.** After `factd node replace`, the destination had 0 of 300 facts when the source was deleted.

**Cause.** SOFAJRaft takes a new voter as caught up within a margin of entries, whatever their size. The margin was 256, and the shard's log had 31.

**Fix.** A destination is a learner until its responses show that it has the entry that added it, and all that was committed when a request of the last 500 ms was
sent (`FollowerPositions`). `MemberSteps` orders the steps for both the real and the simulated Raft. The simulated one had always used learners, which is why no seed found this.

**Rejected.** A margin of 0 is never reached under load, and the library refuses every other change while it waits. Its replicator's state is no measure either: after one
failed heartbeat it stays in the state Probe until the next entry.

**Cost.** One more configuration entry for each move. The Spin model now promotes any node, caught up or not, so safety does not rest on this test.

**Test.** `LaggingMemberTest.newVoterIsALearnerUntilItHasTheLogAndDelaysNoDemotion`, `MemberStepsTest`.
