# What a node cannot detect after a recovery

Several open bugs give old data after an operator's action. For each, this entry looks for a harmless history in which the node that answers wrongly has the same disk, flags, clock and messages.
If there is one, any rule that refuses the bad history also refuses the harmless one. Each case was checked a second time, and those that can be detected have a section of their own.

## Two histories with the same input

| Bad history | Harmless history | A rule that refuses both | Expected failure |
| --- | --- | --- | --- |
| K3: `--force-members` on at most half of the learners; all other nodes restart out of their reach. | A power cycle from which those learners do not return. The others are down for the whole recovery, so neither their disks nor their messages differ. | Wait for every learner. One dead node then stops each restart of a large cluster, until `--trust-disk` has made every fact stale. [It was tried](bugs/r1-dropped-nodes.md#the-survivors-were-learners). | `LeftoverMajorityTest.restartedNodesGiveNoOldValueAfterARecoveryOnOneOfTwoLearners` |
| K7: most voters' processes are replaced while they are suspended, and resume where they reach only each other. | The same processes are suspended and resume, and the third voter is cut off. Only that voter and the successors know of the replacement. | None: a majority must serve during a partition. | `LeftoverMajorityTest.majorityOfReplacedProcessesGivesNoOldValue` |
| K7: of two voters, one is replaced and still runs, and the other loses the only disk with that fence. | Nobody is replaced, and the second voter loses its disk. The first process runs on, and the empty disk has no record in either history. | A voter beside one demoted node could never get a new disk. | The same |
| K8: every disk is rolled back, and a new client asks. | A power cycle at the moment of the copies | None. A running client [is refused](bugs/rollback-of-first-definitions.md). | None |
| K13: a backup is restored twice, and the clock was ahead at the first restore. | The first restore of that backup. Its inputs are the backup and the clock, and the lost cluster's versions may exceed any function of those. | None. A clock behind the backup itself is refused already. | `RestoreSafetyTest.restoreAfterTheClockHasGoneBackLowersNoVersion` |
| K16: a consumer restarts with its stored copy after another has recreated their subscription. | A further consumer joins a subscription whose consumers share one store. The copy belongs to the application, so the SDK sees the same call too, also on a client that has consumed before. | Every consumer would have to present the id that its copy belongs to, which needs a new argument. `getSubscriptionIds` and `Last-Event-ID` let it compare that id itself. | `RolledBackClusterTest.consumerThatMissesTheResynchronizationOfItsSubscriptionGetsAnError` |
| T1: a follower restarts on an old copy, the leader is dead, and the other follower was cut off. The node is ready. | The same, without a commit after the copy. `DiskReplacementTest` runs both, and they differ in one define. | No node is ready while one of its shards waits. After a power cycle without one node, load balancers would then drop every node that shares a shard with it, and all their other shards. | `DiskReplacementTest.oldDiskIsNotReadyIfOnlyADeadLeaderHasNewerEntries` |

In the last case the shard itself waits, and no answer is wrong. Entries are lost only if the dead node's disk is replaced too.

## Detectable, and not fixed

### K2: a listed node without the flag

It passes the recovery's term to the dropped nodes, which start an epoch of their own. They exit when they get the survivors' layout. Until then they are an
[unreachable old majority](bugs/r1-dropped-nodes.md) that `FACTD_MIN_EPOCH` does not refuse. `UnlistedNodeTest` shows both.

The first guess, that any such node passes the term on, was wrong. A learner did not in six runs. A voter takes the term only once it has lost the old leader, and must then regain the link.

One fix was tried: a forced replica raises its term by 1,000 once all survivors have replied.

| The link to the dropped nodes returns | Their epoch, less the survivors' | With the fix |
| --- | --- | --- |
| While the recovery waits for a survivor | 0 | -1,000 |
| Just after the survivors' election | +1 | +1 |

The node must learn every term in which it votes, so no choice of terms closes the second case, and the fix was dropped. A complete one needs the node to ignore the dropped ones first.
The forced nodes could wait until each listed one reports the flag, but a recovery that now succeeds would then stop.

### K7: a machine that is reverted to a snapshot of its memory

The process's own input is that of a pause, and so is that of each peer that has heard nothing from it since the snapshot. Beside only such peers, no fix is possible.
Any other peer could notice it: the connections are new, so a handshake could compare how much the process has sent with how much the peer has received.

That alone would not suffice. By reading, a reverted leader can append other entries at the indexes and the term of its lost ones before any handshake, and Raft takes those for equal.
The node would have to discard its replicas too. This was not built, since neither the simulation nor the tests can revert a process.

### K13: a recovery under a clock that is behind the stored epoch

It continues a million above the stored values, which repeats a version only if the lost part was longer or had an epoch. No step is safe, because a lost recovery has added the same one.
A larger step would also move the versions further ahead of the clock, which the next restore then repeats. Refusing it would forbid every recovery of a cluster that was restored with
`--min-base-version`, unless a node got that option too.
