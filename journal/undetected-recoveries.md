# What a node cannot detect after a recovery

Several open bugs give old data after an operator's action. For each, this entry looks for a harmless history in which the node that answers wrongly has the same disk, flags, clock and messages.
If there is one, any rule that refuses the bad history also refuses the harmless one.

| Bad history | Harmless history with the same input | A rule that refuses both | Expected failure |
| --- | --- | --- | --- |
| `--force-members` on at most half of the learners; all other nodes restart out of their reach. | A power cycle from which those learners do not return | Wait for every learner. One dead node then stops each restart of a large cluster, until `--trust-disk` has made every fact stale. [It was tried](bugs/r1-dropped-nodes.md#the-survivors-were-learners). | `LeftoverMajorityTest.restartedNodesGiveNoOldValueAfterARecoveryOnOneOfTwoLearners` |
| Most voters' processes are replaced while they are suspended, and resume where they reach only each other. | The same processes are suspended and resume, and the third voter is cut off. | None: a majority must serve during a partition. | `LeftoverMajorityTest.majorityOfReplacedProcessesGivesNoOldValue` |
| A machine is reverted to a snapshot of its memory. | The machine is paused at that moment. The process's own input is the same. | Its peers could notice that it has forgotten an acknowledgement, but only those that received it. It is an old disk without a restart. | The same |
| Every disk is rolled back, and a new client asks. | A power cycle at the moment of the copies | None | `RolledBackClusterTest.runningClientIsRefusedAfterARollbackOfAFirstDefinition` has the part that could be detected. |
| A backup is restored twice, and the clock was ahead at the first restore. | The first restore of that backup | None. A clock behind the backup itself is refused already. | `RestoreSafetyTest.restoreAfterTheClockHasGoneBackLowersNoVersion` |
| A consumer restarts with its stored copy after another has recreated their subscription. | A further consumer joins a subscription whose consumers share one store. | Every consumer would have to present the id that its copy belongs to. `getSubscriptionIds` and `Last-Event-ID` let it compare that id itself. | `RolledBackClusterTest.consumerThatMissesTheResynchronizationOfItsSubscriptionGetsAnError` |

**A listed node without the flag** can pass a recovery's term to the dropped nodes. It then also connects both sides, and the dropped nodes exit when they get the survivors' layout.
If that link fails in between, they are an [unreachable old majority](bugs/r1-dropped-nodes.md), whose epoch may be the higher one. This follows from reading, and has no test of its own.

## What could still be detected

A running client misses a rollback of all disks if no revision followed the copies. Its input does differ, so this is not inherent. Neither design was built:

| Design | Cost |
| --- | --- |
| The position has a log index and term id for each shard. | Up to 1,024 entries in each request's header, and a check at every shard leader, which a VALID lookup otherwise never needs. |
| The root leader logs an empty revision each second in which a shard's log has grown. | It leaves the last second undetected, and every node syncs its root log whenever facts commit. |

**A recovery under a clock that is behind the stored epoch** is visible too. It continues a million above the stored values, which repeats a version only if the lost part was longer or had an epoch.
Refusing it would forbid every recovery of a cluster that was restored with `--min-base-version`. A larger step would move the versions further ahead of the clock, which the next restore then repeats.
