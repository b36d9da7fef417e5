# R1: nodes that a recovery had dropped served old data

**Found by** the developers, who had documented it in [identity.md](identity.md). An independent tester (a model) showed it on real processes.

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

A survivor that was a learner of the root group, and never a voter, is not awaited, so the fault remains if no survivor was a root voter and all the lost voters return.
Waiting for the learners too takes two lines, and was tried in the simulation. It was not kept. To the voters, that history is the same as a power cut, or an upgrade, after which one learner stays
down. So any one dead or wiped node of a large cluster would stop every restart of it, until `--trust-disk` had recomputed every fact. Such a recovery is like a restore, whose old cluster has no protection either.

**Tests.** `DemotionTest.votersThatHaveAllRestartedWaitForTheDemotedNode`. `DroppedNodeTest.newClientGetsNoAnswerFromThem` and `restartedVotersGiveNoAnswerAfterARecoveryOnALearner` are expected to fail.
