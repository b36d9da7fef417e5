# N14: a restart of the new node during a replacement stopped the cluster

**Found by.** an independent tester (a model), on real processes.

**Symptom.** A dead node was replaced. The new node restarted just after it became a root voter in the layout, and no write was ever acknowledged again.

**Cause.** A promotion first removed the learner, and added the voter in a second step, which waited for a barrier. The layout had four voters, one of them dead, so
that barrier needed the new node. As no member, it got no entries and answered none.

**Fix.** Each of the three conditions is gone. `LearnerPromotion` promotes in one joint change. The root leader adds a missing learner without a barrier, which covers
the same gap in a demotion. `VoterPlanner` removes a failed voter before it adds the replacement, so the quorum stays at two.

**Incomplete first fix.** An independent reviewer (a model) showed that with five replicas and two dead voters, the one that was not demoted was still removed last. The log cannot
drop it before its replacement votes, so the planner now removes it from the layout, and adds the replacement without waiting for the log. Replacing a running voter of three
beside a dead one needs the new node in the end, whatever the order.

**Rejected.** A demotion in one step: SOFAJRaft refuses to start on a log whose joint entry lists a node as both an outgoing voter and a learner.

**Cost.** Nine more private members of SOFAJRaft, which `LibraryInternalsTest` guards.

**Test.** `LaggingMemberTest.learnerStaysAMemberDuringItsPromotion`, `MoveTest.replacementOfADeadVoterNeverNeedsTheNewNode`, `MoveTest.replacementOfOneOfTwoDeadVotersNeverNeedsTheNewNode`, `MembershipStepFaultTest`.
