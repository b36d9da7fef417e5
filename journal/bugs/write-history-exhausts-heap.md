# A snapshot of the write history exhausted the heap

**Found by** a developer (a model), on three real nodes with heaps of 256 MiB and no facts.

**Symptom.** After 1.5 million puts to 500 keys, a node was paused during 3 million more. It exited with `OutOfMemoryError` while it loaded the root snapshot.

**Cause.** The two full rings of the history took 56 MiB, and their hash maps 48 MiB. A node that loaded a snapshot had both twice. One that wrote a snapshot cloned the rings.

**Fix.** `HistoryRing` serves both histories. Its index takes 8 MiB, and a snapshot shares its chunks until they change. A node frees its history with its evidence values
before it loads a snapshot, and skips the history of a snapshot that it no longer needs. The encoding and the evictions are unchanged.

**Not chosen.** Off the heap, the history would need an admission, and a node could no longer serve every write that adds no data. Its capacity is replicated state, so it cannot depend on the heap.

**Result.** The same run passes, and a node has 118 MB live instead of 150 MB.

**With stale facts.** Beside a full history, 224,000 stale facts still exhausted that heap. While the history takes over a sixth of the heap, which needs a heap below 432 MiB,
the limits of tasks and of stale facts are therefore halved (`HeapBudgetTest.largeWriteHistoryHalvesTheWindow`).
The node then took 1.5 million redefinitions, refused further ones for lack of memory, and repaired all facts.

**Cost.** A retry that reaches a node during its snapshot load goes to the leader.

**Tests.** `HistoryRingTest`, `WriteHistoryTest.fullHistoryHasACompactIndexAndItsSnapshotCopiesNoEntry`, `RootStateTest.historyOfAnUnneededSnapshotIsSkipped` and
`SnapshotMemoryTest.rootReplicaFreesItsWriteHistoryAndARetryGetsItsResultLater`.
