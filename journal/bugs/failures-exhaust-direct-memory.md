# Failing and correcting all facts exhausted the direct memory

**Found by** an independent tester (a model), on one real node.

**Symptom.** A node filled 91% of 64 MiB. An invalid value failed its facts, and the node exited with `OutOfMemoryError` after the correction.
With 192 MiB it survived, but 248,791 facts were STALE two minutes later.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A commit after a withdrawal is shorter, so it needed no admission. But it moved to a smaller cell, for which pages were allocated. | A record keeps its larger cell if no smaller one is free. The difference counts as fragmentation. |
| An evacuation started with the emptiest allocation, often the newest. It moved those records to a new one, and could repeat that without end. | The newest allocation comes last. |
| Above 96%, a result that was one byte longer could neither commit nor fail. Versions and counters gain a byte at 16,384. | Growth within a cell counts as nothing. |
| A run that was deferred for memory returned as expedited after 500 ms. Enough of them took every slot. | It returns in the traffic class of retries. |
| Netty allocates chunks of 2 MiB, which is 3% of 64 MiB. | Direct memory counts with a reserve of 4 MiB. |

**Runs** of the tester's script, on a shared machine. "Left" are the facts that were not VALID at the end, beyond those whose first commit had not fit.

| Build | 64 MiB | 192 MiB, one run |
| --- | --- | --- |
| Before | 1 of 3 exited, and 2 left none. Two earlier runs both exited. | 30,680 left |
| Without the reserve | 1 of 3 exited, in Netty. 86 and 553 left. | 380 left |
| All fixes | 0 of 4 exited, and none left | None left |

In one of the last four runs, released allocations still took the direct memory to its limit, where the JVM collects them before it allocates.
Pausing compactions near the limit was rejected by reasoning: fragmentation would take the place of that garbage, and no collection frees it.

**Left.** Withdrawals can keep a node above 96% with less fragmentation than starts a compaction. A fact whose result needs a larger cell then stays STALE.
`MemoryAdmissionTest.fullNodeRepairsItsFactsAfterAllHaveFailed` shows it, and is expected to fail.

**Cost.** A node holds 4 MiB less under `MaxDirectMemorySize`. A deferred run waits longer while other repairs are queued, unless a lookup waits for it.
A put that changes a record's size class has one more search of the allocations, which was not timed.

**Tests.** `RecordTableTest.shorterRecordsAllocateNothingAndACompactionReleasesTheDifference`, `MemoryMonitorTest.directMemoryCountsWithAReserveForNetworkBuffers`,
and in `MemoryLimitsTest`, `resultThatGrowsWithinItsCellCommitsAtEveryLevel` and `runsThatAreDeferredForMemoryDoNotStarveOtherRepairs`.
