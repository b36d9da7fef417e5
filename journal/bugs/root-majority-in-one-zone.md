# Added nodes put a majority of the root voters into one zone

**Found by** an independent tester (a model), on real processes.

**Symptom.** Three nodes ran in the zones a, b and c, and two more joined zone a. Zone a then acknowledged writes alone, and its loss stopped all writes.
An upgrade from 0.5.0 had the same effect.

**Cause.** The count of root voters rose to five with five ready nodes, whatever their labels. Shards had the same mistake with two zones: a move for
balance could turn a, a, b into a, b, b, after which the cluster could lose neither zone.

**Fix.** A zone or machine is *critical* for a group if it has most of its voters.

- The count rises only if the five voters have no critical domain that the present three lack.
- It falls to three if three ready voters have fewer critical domains than the best five. That also corrects a stored layout, and covers removed and dead nodes.
- Among groups with equal collisions, one costs more if its critical domain is critical for no shard yet. So no move for balance creates one, and a root vote that a restart has moved returns.
- A silent voter is replaced only by a node that adds no critical domain, until it is dead. The first fix lacked this rule, on the argument that the group could not lose that zone
  anyway while the voter was down. A second tester (a model) showed the difference: the zone then acknowledged writes alone, and its loss lost them.

**Cost.** After the loss of one of three zones, the root group has four voters for ten minutes, and not five. A cluster that keeps three voters outlasts one failed root voter, and not two. With two zones, where one has the majority of every shard, nodes that join the
other share only the third replicas.

A third tester (a model) showed a further cost. With the zones a, b, c and a, the root group has two voters for ten minutes after b fails. If c then fails, the cluster stops, also after b returns, where 0.6.0 continued.
[Witnesses](silent-root-voter-not-replaced.md) have ended that outage.

**What remains.**

- Voters change one at a time, so a group has four for a moment, two of them in one zone.
- A move that separated two replicas on one machine could change the majority's zone, until a [later fix](move-shifts-majority-between-zones.md).
- A raise from one replica to three places them on the nodes that exist.
- A root leader of 0.6.0 raises the count again, until the upgrade has reached it.

**Tests.** `FailureDomainTest` and `LayoutPlannerTest.replacementOfASilentVoterLetsNoZoneCommitAlone`. `LayoutPlannerTest` and the simulation's convergence check demanded five voters for any five nodes, and now compute the count from the labels.
