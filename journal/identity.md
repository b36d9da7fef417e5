# Demotion, empty storage and recovery epochs

## Problem

Release 0.3.0 kept its promises under crashes, and broke them around recovery. Each fault was reproduced on real processes.

| Fault | Cause |
| --- | --- |
| A clean restart beside a dead node stopped the cluster until an operator acted. | A restarted voter must hear from all other voters of three. |
| After `--force-members`, facts were VALID with a lost write's value, even after a new write. | The lost revisions were issued again. |
| `--force-members` dropped a write that a listed learner had. | Only voters were asked. |
| An old copy of a lone survivor served old data, and made newer nodes delete their replicas. | A lone voter trusted its disk, and nodes adopted an older layout. |
| Two dropped nodes and the wiped survivor revived the old cluster. | An empty disk answered in place of the one that knew of the recovery. |

## A dead voter

Suppose that A and B may restart without C. B's disk may be old, so A must know everything that B has promised. B and C then
cannot be allowed to commit without A. Every solution therefore gives up the quorum {B, C} while C counts as absent.

| Option | Verdict |
| --- | --- |
| A marker of a clean shutdown | A copy of the directory has the marker too, and SIGKILL leaves none. |
| A committed fence that keeps C a voter | My first choice, because it seemed to keep {B, C} available. By the argument above it does not, and it needs a new entry type and new vote rules. |
| **Demotion to a learner** | Chosen. It is an ordinary joint configuration change, and `Rejoin` needed no new rule for it. |

The layout keeps its voters and replicas, so the barrier and the placement do not change. Only the group's log demotes.
The timeout is 7 s, the longest that leaves time for an election and two commits within a target of 10 s. A shorter one would
give up {B, C} in more partitions. A node is ready only once it is promoted, or a rolling restart would stop the next node too early.

## Empty storage

The plan was a storage UUID in each voter's identity, as in Kafka's KIP-853. It was not built. An old copy keeps its UUID, so the
query rounds would stay. The only thing that a UUID adds is to recognize new storage, and one bit does that: whether the storage has
taken part in the group. It also leaves the stored configurations of 0.3.0 as they are.

| Level | Rule |
| --- | --- |
| Replica | Every founding voter stores a term before the first election. After that, empty means lost, and a majority of empty voters waits. [rejoin.md](rejoin.md) had rejected this rule, because a founder without an entry looked empty too. |
| Node | A new data directory opens no replica until a node that has passed a barrier since its own start sends a layout. |
| Lone voter | It waits unless the replica count is 1. |

The node rule has a cost. "All nodes restarted, and one disk is empty" now needs `--trust-disk` on the empty node, and 0.3.0
recovered from it by itself. The three disks in that state are the same as those of two dropped nodes beside the wiped survivor, so no
rule can accept one and refuse the other. A grace period in which newer members can call would cover only the case in which they
run. I chose the wait, because the other outcome is a wrong answer. The simulation's fault injector now acts as that operator.

One case remains, and demotion adds to it: two nodes that demoted the third, and were then dropped by `--force-members` on the third,
can restart without it. That is exactly the restart that demotion permits. A [later wait](bugs/r1-dropped-nodes.md) closed it.

These rules replaced the planner's wait for lagging root voters with its heartbeat field, the extra query for a partly copied log, the
separate case of all voters being empty, and the survivor list in the barrier and the layout controller. I had expected to
delete more. The second round, the fences, the layout positions and the wait for a move's target all concern old disks, so they stay.
Without the wait for lagging voters, a removed node that is wiped and started under its old id counted as a lost disk, until [a later rule](bugs/r5-wiped-removed-node.md) closed that.

## Recovery epochs

| Option | Verdict |
| --- | --- |
| An epoch entry that adds an offset to revisions | A running learner, or a returning voter's snapshot, may have applied lost entries. Each would need a divergence check, a reset and a restart. The evidence feed also spreads entries outside the log. |
| Rewrite the flagged node's files offline, as a restore does | It would win against a running node with a longer log, and lose writes although every disk is intact. |
| A counter as the epoch | Two recoveries from one old copy choose the same number. |
| **The flag raises the term to the clock, and the next leader replaces its log with a snapshot at that index** | Chosen. An ordinary election picks the log, and an ordinary snapshot transfer resets every other replica. |

The epoch counts as a change of every function. Every closure has an entry for its function, so stored results, leases, segments and
cached remote inputs become stale with no new check. Keeping the facts that predate the lost revisions would save work. It is
wrong if a shard lost a definition that another shard's fact has read.

One guess was wrong. I argued that two competing epochs are harmless, because the later one has the higher index. A test with the real
library then stalled. A replica that has its epoch's snapshot acknowledges any lower index as compacted, so it helped a second leader to
start an epoch, and then won an election against that epoch. Such an acknowledgement now raises the replica's lower bound, as a
forgotten one would.

## Model check

`consensus/model/check` runs Spin on `rejoin.pml`. Each pass is exhaustive within its bounds.

| Configuration | Result | States |
| --- | --- | --- |
| 3 nodes, 4 entries, 2 restarts | Pass | 17,537,280 |
| 3 nodes, 5 entries, 1 restart | Pass | 34,504,823 |
| 4 nodes, 4 entries, 1 restart, 2 terms | Pass | 19,573,267 |
| Any number of empty disks, 4 entries, 3 restarts | Pass | 10,110,725 |
| After a forced recovery, 4 nodes, 5 entries | Pass | 180,106 |
| Without the committed demotion, the minimum quorum, or any one of the three waits | A violation each | |

Five entries with two restarts did not finish in 15 minutes. The model has atomic messages and at most four voters. It omits the barrier, deleted
replicas and the epoch's snapshot, which is where the real library found the fault above. The whole-cluster simulation covers demotions
and the waits, but has no recovery epochs.
