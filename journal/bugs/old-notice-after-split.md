# Across a split, a fact's old notice arrived last

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a slow link to the parent's leader, a copy that applied notices in order kept the old value of every fact that had moved.

**Cause.** A batch from before the split arrived after the new shard's notices. Consumers skipped old notices only within one shard.

**Fix.** Both SDKs and the TypeScript subscriber also skip a notice whose version a later shard of its key has delivered. The new shard takes over
the versions, so nothing is lost. They need only the founding shard count, and so no current topology.

**Cost.** After a split, a consumer hashes each notice's key; that was not measured. The new shard still repeats what was unacknowledged at the split,
so an older notice can follow a newer one there, but the newest comes last. The TypeScript example needs Node.js 20.15.

**Tests.** `test_late_batch_from_before_a_split_delivers_no_older_notice` in `conformance/test_sdk_faults.py`, and `subscriber.test.ts`.
