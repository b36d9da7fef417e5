# No alert fired for a shard whose replicas were all down

**Found by** an independent tester (a model).

**Symptom.** Only `FactdNodeDown` fired, which is a warning.

**Cause.** Only a running replica exported a series for its group.

**Fix.** Every node exports `factd_shard_exists` for each shard, and `FactdGroupHasNoLeader` includes it.

**Cost.** One more series for each shard on each node.

**Test.** "a shard without a running replica has no leader" in `packaging/alerts-test.yml`.
