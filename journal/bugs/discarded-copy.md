# `--accept-loss` discarded the copied files of a lost shard

**Found by** an independent tester (a model), on real processes.

**Symptom.** One survivor was an empty replica of the lost shard. The operator copied the shard's files to another survivor, as the manual says. That node moved them to `orphaned/`, and the shard started empty.

**Cause.** [The earlier fix](files-of-dropped-node.md) opened the shard on every node only if no member was one of its replicas.

**Fix.** Every shard that `--accept-loss` names opens on every node, and then moves to its surviving replicas and the first other nodes.
The manual also says to replace a directory of the same name: a merged one stops the node.

**Cost.** Every node opens a replica of such a shard until the move ends.

**Test.** `ShardFoundingTest.everySurvivorReportsItsFilesBesideASurvivingReplica`.
