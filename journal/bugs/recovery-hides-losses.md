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

**A split during the recovery.** The new shard answered consumers with `NOT_FOUND`, and would have accepted a subscribe that the other shards
refused. Its second import merged the recovered parent's subscription changes into those of the first, so the name still counted as changed since
the epoch. An import now replaces them. The same error also looked like a wrong VALID in one seed: it ended the phase before the oracle had read
which writes survived, and a `finally` block then checked the lookups against none.

**Tests.** `VersionShiftTest`, `SplitExportTest`, `RecoveryEpochTest`, `RecoveryTest`, and every seed that ends with a recovery.
