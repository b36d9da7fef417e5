# operator-6: a replica reported applied index 0 after it loaded a snapshot

**Found by** an independent tester (a model), on real processes.

**Symptom.** `factd_replica_applied_index` was 3, 3 and 0 on three current nodes, which the alert for a lagging replica matches.

**Cause.** Each state machine recorded the index of its last entry, and a snapshot has none.

**Fix.** The consensus group reports the index. It includes configuration entries, as a snapshot's index does, so idle replicas agree.

**Cost.** The index may be ahead of the state machine by the entries that are queued for it.

**Test.** `RecoveryTest.appliedIndexIncludesTheSnapshotOfAnEpoch`.
