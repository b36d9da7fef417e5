# Restarted voters and a demoted node with an empty disk wait for each other

**Found by** an independent reviewer (a model), on real processes. The [fix of R1](r1-dropped-nodes.md) caused it. **The wait remains.**

**Symptom.** Node 2 lost its disk and was demoted. Nodes 0 and 1 restarted together, and node 2 started empty. The voters reported "start them", although node 2 ran. The only other
remedy that they named, `--trust-disk` on themselves, recomputes every fact.

**Cause.** The voters wait for a reply of node 2, which opens no replica until a node that has joined admits it.

**Failed attempt.** Counting a new data directory as a reply. Spin then finds R1 again (`NO_WAIT_FOR_NEW_DIRECTORY`): node 2 may have continued the cluster with `--force-members`, added nodes, and lost
its disk afterwards. The three disks are the same in both histories. [identity.md](../identity.md#empty-storage) has the same result for a node that was not demoted.

**What has changed.** The voters' status names `--trust-disk` on the empty node, which ends the wait, loses nothing and starts no epoch.

**Cost.** An operator must restart the empty node with that flag. Release 0.4.0 served without it, and served old data in the other history.

**Tests.** `DemotionTest.flagOnTheEmptyDemotedNodeEndsTheWaitOfTheVoters`. `DemotionTest.bothVotersRestartBesideADemotedNodeWithAnEmptyDisk` is expected to fail.
