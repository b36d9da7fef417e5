# N57: a lagging node died while it installed a snapshot

**Found by** an independent tester (a model). Evidence at half of the limit was overwritten while a node was down.

**Cause.** A replica loaded the snapshot beside its old state.

**Fix.** `StateMachine.readSnapshot` gets an executor on which it frees the old state first. A shard replica takes an empty store, whose lookups go to the leader. The root
replica frees only the evidence records, and keeps their versions: an empty table would make stale facts look current. It applies no entry until the snapshot is installed, and a read
of a record is refused, which parks a lease. If its peers have already brought it past the snapshot, it skips the rows. The simulation now lets a load take up to 300 ms.

**Rejected.** Merging the snapshot into the live table needs both copies if the keys differ. Answering a lease's read with an absent value at version 0 is safe for commits,
but could log a withdrawal for a failure that no revision causes.

**Also fixed.** A table kept the original of every record that changed while it wrote a snapshot. It now writes each original at once, and keeps none that it has already written.

**Cost.** The version tables, about 30 bytes a record, still exist twice during a load.

**Tests.** `SnapshotMemoryTest`, and `RecordTableTest.snapshotKeepsNoOriginalRecordThatItHasWritten`.
