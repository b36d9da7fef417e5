# T67: an abandoned staged write overwrote the same client's later put

**Found by** an independent tester (a model), on real processes behind a delaying proxy.

**Symptom.** `writeStaged(rate=earlier)` threw `UnknownOutcomeException`. The client's next put of `rate` was acknowledged and read, and then replaced.

**Cause.** The request that publishes a stage names no key, so the SDK marked no later write as overlapping it. For the same reason a staged write
could be overwritten by an earlier write that was abandoned or unfinished.

**Fix.** Every write overlaps an abandoned staged write, and a staged write overlaps any abandoned write. It also waits for the unfinished writes and
published values of its keys. Registering its 262,144 keys like those of a plain write was rejected: that takes several objects for each key, and
`previous_sequences` needs the coalescer to see a shared key.

**Cost.** After an abandoned staged write, the cluster stores a claim for each key that this client writes. No protocol change.

**Tests.** `ChangeOrderTest.writeOverlapsAnAbandonedStagedWrite`, `stagedWriteOverlapsAnAbandonedWrite` and `stagedWriteWaitsForTheEarlierWritesOfItsKeys`.
The Python SDK has no staged writes.
