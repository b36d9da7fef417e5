# Raising the replica count

## Problem

The count was fixed at founding. One node that had grown to three reported no problem, and one lost disk then lost 2 of 9 facts.

## Design

The planners already add missing replicas and voters after a recovery, so a raise only changes `replica_count`. Three questions remained.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When does it rise? | At the third `node add`. After a mistyped address, every group would have two voters, and the node could not be removed. | When three nodes are ready. |
| What does a restart during the raise do? | Use the new count. `Rejoin` then takes a group's only voter for the survivor of a recovery, and waits for `--trust-disk`, which recomputes every fact. | `previous_replica_count` applies to each group until it has grown. |
| Was the count of an upgraded cluster explicit? | Assume that it was not. An upgrade would then triple the memory of a cluster that was founded with `--replicas 1`. | The field is absent until the next `node add`. `status` reports the single replica meanwhile. |

## A copy from before the raise

The raise adds a hazard. A copy of the first node's directory says that this node is the only voter and may trust its disk. It may not even
name the other nodes, so it cannot ask them. They do contact it, though. So such a node waits 2 s before it opens its root replica, gets the
newer layout in that time, and rejoins normally. This costs every restart of a single node 2 s.

A copy that names other nodes also waits for them. [The bug entry](bugs/old-copy-of-sole-voter.md) has that rule, and the case that no protocol can detect.
Such a node stops when a heartbeat shows a completed raise that it has no record of.
