# N5: a shard whose replicas were all wiped was founded again

**Found by** an independent tester (a model), on real processes.

**Symptom.** With five nodes, the three nodes of one shard restarted with empty directories. Its facts were NOT_FOUND, and a new one got version 1.

**Cause.** Empty replicas found a group unless the layout has a log position for it, and only a move recorded one.

**Fix.** The root leader records position (1, 1) when a shard first has a leader (`ShardFounding`). Every real log reaches that position, so `Rejoin`
needed no new rule. A node is ready only once its shards are recorded. A restore records them at once.

I considered a marker in the shard's own log. The empty replicas would then elect a leader, which could overwrite a disk that is put back.

**Cost.** A few more layout entries at founding, and one heartbeat interval until a new cluster is ready.

**Tests.** `ShardFoundingTest`, and `RecoveryTest.shardWhoseReplicasAreAllEmptyWaitsForTheOperatorAndReusesNoVersion`.
