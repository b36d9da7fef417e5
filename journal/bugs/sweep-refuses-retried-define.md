# K89: a sweep of another key's tombstone gave a retried define an unknown outcome

**Found by** a model, in a run of `factd verify` ([first report](verify-define.md)).

**Cause.** A retry keeps its `base_revision`, so that it undoes no later delete. After any sweep beyond that revision, the shard could not rule out such a delete, even if only evidence had been deleted.

**Fix.** Each node keeps the revision of the last fact delete for each of 8,192 ranges of key hashes (`FactDeletes`). A define is refused only if its own range has a later delete.

**Cost and limits.** 64 KiB a node. The refusal remains for a fact that shares a range with a deleted one, as is likely after thousands of deletes, and for a revision from before the snapshot that the node has loaded.

**Test.** `DefineRetryTest`. `retrySucceedsAfterASweepOfAKeyInTheSameHashRange` is expected to fail: an exact answer needs memory for each deleted fact.
