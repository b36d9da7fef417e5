# A node was ready while its demotion was appended but not committed

**Found by** an independent tester (a model), with slow syncs and a paused root leader.

**Symptom.** All three nodes reported that they were ready. After one further failure, the root group had no leader until that node returned.

**Cause.** A leader's heartbeat listed only the committed voters. A node that returned while its demotion waited for a slow sync found itself among them. But a configuration applies
once it is appended, so the group already needed both other nodes. Shards had the same fault.

**Fix.** The heartbeat also lists the committed voters that the log's latest configuration omits (`ConsensusGroup.listOutgoingVoters`). Such a node is not ready until it is promoted again.

**Cost.** One field in the heartbeat, which is empty outside a change of voters. Each replica reads its configuration once more in each tick of 50 ms.

**Tests.** `DemotionTest.nodeIsNotReadyWhileItsDemotionIsUncommitted`, `MembershipTest.leaderListsAVoterAsOutgoingUntilItsDemotionCommits`.
