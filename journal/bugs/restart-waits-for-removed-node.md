# Restarted voters waited for a node that had been removed

**Found by** the simulation: 7 of 15,000 seeds from 90,000,001 stalled, such as 90,000,957. The [wait for learners](r1-dropped-nodes.md) had introduced the bug, so no release has it.

**Symptom.** All nodes restarted just after a removal. The voters then waited for the removed node, which exited at each start. Only `--trust-disk` ended the wait.

**Cause.** A removal has two entries. The layout drops the node, which then exits, and the root leader drops it from the Raft configuration at its next tick.
The wait took its learners from that configuration.

**Fix.** The wait omits the nodes that the saved layout lists as removed. It thus has the same learners as after the second entry.
Keeping only the layout's learners was rejected: a saved layout may lack a node that the log has added.

**What remains.** The wait is the same as before if no voter with the newest log has saved that layout. A voter saves it in the background, so only the log could show the removal,
and the rejoin rule reads no entries. Omitting every leaving node was rejected: it may have continued the cluster with `--force-members`.
`DemotionTest.votersThatHaveAllRestartedDoNotWaitForALearnerWhoseRemovalNoneHasSaved` is expected to fail.

**Cost.** None.

**Test.** `DemotionTest.votersThatHaveAllRestartedDoNotWaitForARemovedLearner`. Two of its three seeds crash between the two entries.
