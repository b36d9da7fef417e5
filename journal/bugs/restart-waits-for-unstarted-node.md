# Restarted voters waited for a node that had never started

**Found by** a developer (a model), who followed an unconfirmed lead and reproduced it on real processes. The [wait for learners](r1-dropped-nodes.md) had introduced the bug, so no release has it.

**Symptom.** `factd node add` named a node that never started, as with a wrong address. After the next restart of all three nodes, they waited for it. Only its start or `--trust-disk` ended the wait.

**Cause.** The root leader made every node of the layout a learner at once. Restarted voters wait for half of the learners, because those may have continued the cluster from their logs.

**Fix.** A new node becomes a learner only after the leader has had a heartbeat from it. Before that it has no log. A node that the leader's process has seen as a voter needs no heartbeat.

**What remains.** A node that an earlier release has added, or that a restored backup lists, is a learner already. On real processes, the upgrade from 0.4.0 waited for such a node, and did not after its removal.
Neither the layout nor the log says whether a learner has ever run, and a restore gives every listed node a root log. So the voters cannot tell it from a dead learner, which may have continued the cluster.
The upgrade steps now say to start or remove it. `DemotionTest.allVotersRestartBesideADeadLearner` is expected to fail.

**Cost.** A new node gets the root log about one heartbeat later.

**Test.** `DemotionTest.votersThatHaveAllRestartedDoNotWaitForANodeThatNeverStarted`.
