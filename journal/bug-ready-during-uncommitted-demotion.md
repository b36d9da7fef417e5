# A node was ready while its demotion was appended but not committed (open)

**Found by** an independent tester (a model), with slow syncs and a paused root leader.

**Symptom.** All three nodes reported that they were ready. After one further failure, the root group had no leader until that node returned.

**Cause.** A leader's heartbeat listed only the committed voters. A node that returned while its demotion waited for a slow sync found itself among them. But a configuration applies
once it is appended, so the group already needed both other nodes. Shards have the same fault.

**Why it is open.** In a fix, the heartbeat also lists the committed voters that the log's latest configuration omits. It passed the raft, consensus and simulation tests, but no run
of `VerifyTest` on it has finished.

**Workaround.** After a node returns while syncs are slow, wait several seconds after `/readyz` before you stop another. With 6 s, 9 of 9 failovers succeeded.

**Test.** `DemotionTest.nodeIsNotReadyWhileItsDemotionIsUncommitted`, an expected failure.
