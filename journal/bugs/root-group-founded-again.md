# A root group without its directories was founded again

**Found by** an independent tester (a model), on one and on three real nodes.

**Symptom.** `groups/0` was missing on every node, beside an intact `layout` and intact shards. The cluster became ready with no evidence, revisions started again, and old facts stayed VALID after writes to their inputs.

**Cause.** The fix of N5 covered shards alone. The root group always opened with an empty known log position, so empty voters counted as founders.

**Fix.** A committed layout or a stored shard proves that the root group had a log. It then opens with the position (1, 1), like a founded shard, and its empty voters wait.

**Cost.** Such a cluster stays down until the directories return or a backup is restored. No flag starts it with an empty root group.

**Test.** `RecoveryTest.emptyRootReplicaBesideItsShardsFoundsNoNewGroup`.
