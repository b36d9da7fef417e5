# What a node cannot detect after a recovery

Several open bugs give old data after an operator's action. For each, this entry looks for a harmless history in which the node that answers wrongly has the same disk, flags, clock and messages.
If there is one, any rule that refuses the bad history also refuses the harmless one. Each case was checked a second time, and those that can be detected have a section of their own.

## Two histories with the same input

| Bad history | Harmless history | A rule that refuses both | Expected failure |
| --- | --- | --- | --- |
| K3: `--force-members` on at most half of the learners; all other nodes restart out of their reach. | A power cycle from which those learners do not return. The others are down for the whole recovery, so neither their disks nor their messages differ. | Wait for every learner. One dead node then stops each restart of a large cluster, until `--trust-disk` has made every fact stale. [It was tried](bugs/r1-dropped-nodes.md#the-survivors-were-learners). | `LeftoverMajorityTest.restartedNodesGiveNoOldValueAfterARecoveryOnOneOfTwoLearners` |
| K7: most voters' processes are replaced while they are suspended, and resume where they reach only each other. | The same processes are suspended and resume, and the third voter is cut off. Only that voter and the successors know of the replacement. | None: a majority must serve during a partition. | `LeftoverMajorityTest.majorityOfReplacedProcessesGivesNoOldValue` |
| K7: of two voters, one is replaced and still runs, and the other loses the only disk with that fence. | Nobody is replaced, and the second voter loses its disk. The first process runs on, and the empty disk has no record in either history. | A voter beside one demoted node could never get a new disk. | The same |
| K8: every disk is rolled back, and a new client asks. | A power cycle at the moment of the copies | None. A running client [is refused](bugs/rollback-of-first-definitions.md). | `OldDisksTest.rollbackOfAllDisksGivesANewClientNoOldValue` |
| Two of three voters start on old copies, and the third was cut off since the copies. | The two crash at the moment of the copies, and restart. The third gets no message in either history. | None: they must be able to restart. | `OldDisksTest.oldDisksOfMostVotersGiveNoOldValue` |
| K7: a machine is reverted to a snapshot of its memory, and reaches only peers that have heard nothing from it since. | The machine is paused at the snapshot, and resumes. | None: a majority must serve after a pause. Any other peer [reveals it](bugs/reverted-memory.md). | `RevertedProcessTest.revertIsDetectedBesideAPeerThatWasCutOff` |
| A removed node and a member start on old copies, and the third voter has missed the removal. | Those two crash at the moment of the copies, and restart. | None, as for two old copies. | `VoterChangeTest.oldCopiesOfARemovedNodeAndAMemberElectNoLeader` |
| A node starts on a copy from its time as a single node, with its first `--nodes`, and no member reaches it. | The single node restarts. | None: a single node must be able to restart. | `ClusterIdentityTest.isolatedCopyFromBeforeARaiseOfTheReplicaCountAnswersNoRead` |
| K88: a subscriber with a copy subscribes to a name that the recovery has lost. It must be refused. | A subscriber without a copy subscribes to a name that never existed. | This rule is in force, so here the harmless history is the open bug. [The opposite was tried](bugs/new-subscription-after-a-recovery.md). | `OperatorRequestTest.newSubscriptionIsAcceptedAfterARecovery` |
| K13: a backup is restored twice, and the clock was ahead at the first restore. | The first restore of that backup. Its inputs are the backup and the clock, and the lost cluster's versions may exceed any function of those. | None. A clock behind the backup itself is refused already. A record in the backup's directory would miss other copies of it, and the nodes choose the base version only at their first start. | `RestoreSafetyTest.restoreAfterTheClockHasGoneBackLowersNoVersion` |
| K16: a consumer restarts with its stored copy after another has recreated their subscription. | A further consumer joins a subscription whose consumers share one store. The copy belongs to the application, so the SDK sees the same call too, also on a client that has consumed before. | Every consumer would have to present the id that its copy belongs to, which needs a new argument. `getSubscriptionIds` and `Last-Event-ID` let it compare that id itself. Refusing the name for ever would break the documented resynchronization, which recreates it. | `RolledBackClusterTest.consumerThatMissesTheResynchronizationOfItsSubscriptionGetsAnError` |
| T1: a follower restarts on an old copy, the leader is dead, and the other follower was cut off. The node is ready. | The same, without a commit after the copy. `DiskReplacementTest` runs both, and they differ in one define. | No node is ready while one of its shards waits. After a power cycle without one node, load balancers would then drop every node that shares a shard with it, and all their other shards. | `DiskReplacementTest.oldDiskIsNotReadyIfOnlyADeadLeaderHasNewerEntries` |

In T1's case the shard itself waits, and no answer is wrong. Entries are lost only if the dead node's disk is replaced too.

## Detectable, and not fixed

### K2: a listed node that filters no peers

The forced nodes [wait for every listed node's flag](bugs/listed-node-without-the-flag.md). A survivor that restarts during the recovery, or has an empty disk, can still pass the term on.

### K7: peers that have restarted since a revert

They have [forgotten the reports](bugs/reverted-memory.md) that reveal it.

### K8: the commits of the last second

A client has seen a commit, and no revision after it. Its position is then the same as that of a client which has not seen the commit. None of these was built:

| Option | Verdict |
| --- | --- |
| The position names the next revision in advance | A root leader that fails before it logs that revision leaves the same log as the rollback, so a failover would lock the client out. |
| A commit is answered and announced only after a later revision | Complete, but every repair would wait for one or two more commits of the root log. |
| A position for each shard | Complete, but it needs term ids in the shards' logs, and new SDKs. |

The lost fact is STALE after the rollback, and is computed again from the same evidence. Only its version can differ or repeat.

### K13: a recovery under a clock that is behind the stored epoch

It continues a million above the stored values, which repeats a version only if the lost part was longer or had an epoch. No step is safe, because a lost recovery has added the same one.
A larger step would also move the versions further ahead of the clock, which the next restore then repeats. Refusing it would forbid every recovery of a cluster that was restored with
`--min-base-version`, unless a node got that option too.
