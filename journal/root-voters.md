# Five root voters, and planned stops

## Problem

With nine nodes, two root voters that failed 60 s apart stopped everything, although six nodes held the root log. A silent voter was replaced only once it was dead, after ten minutes.
A planned stop also left its node a voter for 7 s, and a restart of another node in that time stopped the group.

## Design

| Rule | Reason |
| --- | --- |
| With three replicas and five ready nodes, the layout's `root_voter_count` becomes 5. | The root group then outlasts two simultaneous failures. |
| It falls back only for dead and leaving nodes. | Five nodes can still lose three, one after the other. A smaller count allows smaller quorums, so silence alone must not lower it. |
| A ready learner replaces a voter that has been silent for 7 s. | A learner has the log, so nothing is copied. The existing rule for zones moves the vote back. |
| A leaving voter has the first claim on a spare node. | Otherwise `node replace` loses its new node to another silent voter, and never ends. |
| A heartbeat with `is_stopping` makes its node count as silent at once. | Demotion, and the replacement of a root voter, then need no new rule. |
| A stopping node waits for a demotion only while all other voters serve and are not stopping. | A whole cluster stops without a delay. |

Each step is an ordinary joint change of the log's voters, which `consensus/model/rejoin.pml` covers, so the model was not extended.

| Rejected | Why |
| --- | --- |
| Deriving the count from the layout's voter list | The list has four entries during a replacement, for a count of 3 as well as 5. Restarted voters and demotions need the intended count. |
| Five voters with no option | With five nodes, no shard and no larger side can then be in the minority, so `factd verify` would lose two faults. A barrier also asks twice as many peers. |
| A server call for `can-stop` | A ready node votes in all its groups, so the nodes' statuses suffice. Two scripts that asked at once both got a yes, so the command now [reserves the nodes](bugs/can-stop-approves-an-outage.md). |

## Results

Nine real nodes in three zones, one run each, on 4 cores that other jobs shared. Both histories stopped release 0.5.0 until an operator acted.

| History | Longest gaps |
| --- | --- |
| Two root voters fail 60 s apart. | Writes 0.6 s, lookups 0.8 s, repairs 0.6 s |
| A root voter fails during another's reboot. | Writes 3.1 s, lookups 10.6 s, repairs 20.5 s. Every shard had a repair gap above 8 s, which the starting node's use of those cores may explain. That was not checked. |

## Wrong guesses

- The stop first ended as soon as no known leader listed the node. Right after its own transfer it knows no leader, so it left before its demotion.
- It then waited only if all other voters were *ready*. In a rolling restart, the previous node's readiness reaches the script before it reaches this node.
- The benchmark's checker took the root voters as fixed between membership changes. It now follows the root leader's layout.

## Pairs that share a shard

The failure of two nodes stops a shard only if they share one. Founding nodes now form a ring in which the zones alternate, so no shard has to move for its zones, and a tie between two moves goes to the one that adds fewer pairs.
With 24 nodes in three zones and 72 shards, the planner's layouts have these counts of the 192 pairs in different zones:

| Cluster | Before | After |
| --- | --- | --- |
| Founded so | 130 | 48 |
| Grown from 12 nodes | 114 | 68 |
| After the removal of a node | 123 | 55 |

Ranking the pairs above the source's load gave the same counts, and one more move from three nodes to four. Disjoint triples would have 24 pairs, but a failed node's load would then fall on two others instead of four.

## Rolling upgrades

`factd upgrade finalize` is a membership change that raises the layout's feature level. The node that receives it checks the heartbeats of all members. That check only prevents an outage: a node that lacks the level stops.

One run on three real nodes used two builds that differ only in `FeatureLevel.MAX_SUPPORTED`, under the traffic of `smoke.json` on 4 shared cores. Two nodes upgraded, the command was refused, one went back, all upgraded, and the command succeeded.
No lookup was refused, and 359,833 operations had no violation. Each stop took 0.8 to 1.2 s. The old build then refused to start. No message depends on a level yet. [Later runs](overlapping-failures.md) added faults.

## Remaining

The cost of five voters for barriers is not measured.
