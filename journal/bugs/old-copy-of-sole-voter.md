# An isolated copy from the time of one replica served old data

**Symptom.** The founder of a cluster that had grown to three replicas restarted on an old copy of its directory, in a partition. After 2 s it led alone, returned replaced values, and
acknowledged writes that were lost.

**Cause.** The only root voter needs no vote, and it waited only for a fixed time, even if it knew other nodes that it could have asked.

**Fix.** `SoleVoterCheck` keeps the root replica closed until every other node in the stored layout or in `--nodes` has reported a layout that is not newer. A newer one is adopted, and the node
then rejoins as any old disk does. A node that runs with `--address`, on a layout that never had another node, also waits. `--trust-disk` and `--force-members` end the wait.

All named nodes must answer, not a majority: a raise can complete with any two of them, or with nodes that were added later.

**Cost.** With one replica, a restart of the root voter now waits for every node, also for one that was added and never started. That history gives the node the same input as a copy taken just after `node add`.

## What no protocol can detect

A node's decisions depend only on its directory, its options and the messages that it receives. Compare two histories:

1. A single node stops with the directory D, and starts again.
2. D is copied, the cluster grows and acknowledges a write, and the node starts on the copy, with the same options, and receives no message.

The input is identical, so the node does the same in both. In the first it must serve, or no single node could restart without an operator. So it serves in the second too. The same argument holds for a
copy that names other nodes, if all of them are on its side of the partition and have missed the raise. "Names" refers to the file `layout`, which is written a few milliseconds after `node add` commits.

The limit ends when the input differs: `--nodes` names another member, a member reaches the node, or the client has seen a later revision.

| Rejected | Why |
| --- | --- |
| Every restart of a single node needs `--trust-disk` | An ordinary restart would recompute every fact, and interrupt every subscription. |
| A raise waits until the founder has restarted with other options | Growth would need an outage, and an image of the machine restores the options too. |
| A marker outside the data directory | A container has no other persistent path, and an image restores it too. |
| The inode numbers or creation times of the files | A snapshot of a volume keeps them, and some network and container file systems change them at each mount, which would stop ordinary restarts. |
| The founder takes a new id at the raise | The copy has the old id. |

**Tests.** `ReplicaCountTest.isolatedCopyThatNamesOtherNodesAnswersNothing` and `SoleVoterCheckTest`. `ClusterIdentityTest.isolatedCopyFromBeforeARaiseOfTheReplicaCountAnswersNoRead` is the second history.
