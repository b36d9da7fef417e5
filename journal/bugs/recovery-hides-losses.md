# A recovery erased and hid what it had lost

**Found by** an independent tester (a model), on real processes.

## The last copy of a write

**Symptom.** After `--trust-disk` on an old copy, the intact node returned, and replaced its log with the epoch's snapshot.

**Fix.** Before a replica accepts the first request of a leader whose term is an epoch above its last entry, it copies its files to
`orphaned/`. Segments change in place, so they are copied. The snapshot is immutable, and gets a hard link.

**Rejected.** Copying only if entries are overwritten. The epoch's snapshot does not say which log it continues, so a replica cannot tell.

**Cost.** One log and one snapshot for each follower, until an operator deletes them. A node without that space stops.

**Test.** `RejoinTest.epochReplacesTheStateOfReplicasThatAppliedLostEntries` starts a replica from the copy, and finds the lost values.

## Subscribers

**Symptom.** A subscriber kept facts whose definitions the recovery had lost. No notice can name a fact that no replica knows.

**Fix.** A shard's epoch interrupts its subscriptions, as a restore does. That includes unknown names, because the creation of a
subscription may be lost too. The renumbering of unconfirmed notices became unreachable, and was deleted with its mutation.

**Rejected.** Comparing a subscription's id with the root group's epoch. Its cursor would go on filling the outbox, and a lost
subscription has no id.

**Cost.** Every subscriber scans again, also after a recovery that has lost nothing. The simulation's oracle sees no notices between a
recovery and its resynchronization, so it requires the refusal, a commit of each fact, and the notices of later writes.

**Open.** In one seed with three recoveries in a row, one shard ended a consumer's stream with `NOT_FOUND` while the others required a
resynchronization. The consumer stops in both cases. The cause is unknown.

**Tests.** `VersionShiftTest`, `RecoveryEpochTest`, `RecoveryTest`, and every seed that ends with a recovery.
