# Deletes or overwrites during a snapshot or backup exhausted the heap

**Found by** an independent tester (a model) for snapshots (T21), and by reading for backups (K48).

**Symptom.** A node with 384 MiB of heap wrote a snapshot of 560 MB to a slow disk. A client deleted those records, and the node exited.

**Cause.** An open capture copied each changed, unwritten record to the heap, without a limit.

**Fix.** One `SnapshotBudget` for each node, refreshed from its memory report.

- Beyond 1 MiB of copies, an original stays in its off-heap cell until it is written. A delete then adds 64 bytes. An overwrite takes a new cell, up to 70% of the limit, and then a copy on the heap.
- A snapshot that retains 1/64 of the heap skips its interim syncs, so it runs at the speed of the page cache.
- A capture that exceeds the budget is abandoned. A replica repeats its snapshot, and `backup create` retries.

**What failed.** With only the first capture keeping the cells, a backup beside a routine snapshot still copied 25 of 32 MB to the heap. The second capture now copies off the heap.

**Rejected by reasoning.** Abandoning alone: a small heap would get no snapshot under ordinary overwrites. Pausing the replica: a slow disk would stop lookups.

**Cost.** While overwrites outrun the page cache on a nearly full node, no snapshot ends, and the log grows.

**Tests.** `SnapshotBudgetTest`, `SnapshotRetentionTest`, `OverloadIsolationTest.backupRetainsLittleHeapUnderOverwrites` and `CompactionTest.abandonedSnapshotIsRepeated`.
