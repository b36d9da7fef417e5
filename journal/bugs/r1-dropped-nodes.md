# R1: nodes that a recovery had dropped served old data

**Found by** the developers, who had documented it in [identity.md](../identity.md). An independent tester (a model) showed it on real processes.

**Symptom.** Nodes 1 and 2 demoted node 0 and failed. Node 0 continued with `--force-members 0`. While it was unreachable, nodes 1 and 2 started again,
returned superseded values as VALID, and acknowledged writes.

**Cause.** A demotion lets the other voters restart without the demoted node, which is the only one that knows of the recovery.

**Fix.** An operator forces a group only when it is down. If one voter has kept running, the group has not been down for good, but if all have restarted, it may have. The root
group then also waits for its demoted voters, or for `--trust-disk`. Shards need no wait, because none serves without a barrier.

| Spin configuration | Result | States |
| --- | --- | --- |
| `FORCE DEMOTED NODE_COUNT=4 MAX_ENTRY=6` | Pass | 202,464 |
| The same without the wait, 4 entries | Violation | |

**Cost.** Availability: if both other nodes restart while one of three is dead, the cluster waits for an operator, and `--trust-disk` recomputes every fact.
Restarts one at a time still need no flag. `DemotionTest` had asserted the restart of both, and now asserts the wait.

**What has no fix.** Nodes 1 and 2 must keep serving when node 0 is cut off. If an operator meanwhile forces node 0, or restores a backup elsewhere, they receive exactly the same
messages, so they act in the same way. A whole old cluster that restarts after a restore is also the same as one that restarts after a power cut. Only a client that has seen the
newer epoch can tell, and the SDKs then refuse the old nodes.

**Tests.** `DemotionTest.votersThatHaveAllRestartedWaitForTheDemotedNode`. `DroppedNodeTest.newClientGetsNoAnswerFromThem` is expected to fail.

## The survivors were learners

The fault remained if no survivor had been a root voter, and all the lost voters returned.

**Failed attempt.** Waiting for every learner. To the voters, that history is the same as a power cut, or an upgrade, after which one learner stays down. So any one dead or wiped node of
a large cluster would stop every restart of it, until `--trust-disk` had recomputed every fact.

**Fix.** Voters that have all restarted wait for half of the learners, rounded up. A survivor never replies to a dropped node, so this detects every recovery that listed more than half of them.
The manual says to list every node that has data.

The first version deadlocked in `MembershipTest`, which wipes the only learner during a restart of all nodes: an empty node answers no query until a running group admits it. A learner whose
heartbeat shows a new data directory now counts as a reply.

**What remains.** A recovery on at most half of the learners, after which the voters and the other learners all return. They cannot tell that from a restart beside as many dead learners.
A survivor that has been wiped since counts as such a learner.

**Cost.** Availability: with exactly one learner, a restart of all voters waits while it is down, as it does while a voter is down. With two or more, one dead learner blocks nothing.
The wait only removes behaviours, so the Spin model was not extended.

**Tests.** `DroppedNodeTest.restartedVotersGiveNoAnswerAfterARecoveryOnALearner`, `DemotionTest.votersThatHaveAllRestartedWaitForHalfOfTheLearners`, `votersThatHaveAllRestartedAdmitAWipedLearner`.
