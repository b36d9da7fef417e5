# T2: a move shifted a shard's majority between two zones

**Found by** a developer (a model), as a remainder of the [first fix](root-majority-in-one-zone.md). A test of the planner showed it.

**Symptom.** Two nodes shared a machine in zone a, and one ran in zone b. A second node in zone b then got a replica from zone a. The cluster could lose zone b before, and no longer afterwards.

**Cause.** Separating two replicas on a machine gained more in the planner's cost than a new critical zone lost.

**Fix.** Each zone or machine that becomes critical outweighs all shared labels, for shards and for the root group. A failure or removal still moves a replica if every destination adds one.

**Cost.** Such a cluster keeps each majority on one machine until zone a gets a second one.

**Tests.** `FailureDomainTest.separationOfTwoReplicasOnOneMachineKeepsTheirZone` failed without the fix. `LayoutPlannerTest.randomLabelsEndWithEveryGroupInTheMostZonesAndMachines`
demanded the shift. It now computes the exact number of machines for two zones of which the one with every majority has a single machine, and is unchanged otherwise.
