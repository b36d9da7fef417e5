# A new leader logged all redefinitions of large facts in one step

**Found by** an independent tester (a model), on three real nodes with 512 MiB of heap and one shard.

**Symptom.** One write redefined 240 facts of 1 MB, and the shard's leader was killed. The new leader exited with `OutOfMemoryError`.

**Cause.** A heap dump had 111 pending records, and 105 log entries of that size, beside the 240 stored records.
A redefinition logs the whole record, and one step of a new leader's scan applied 256 root rows, whatever their size. Each lookup also logged its fact's redefinition, even if the log was full.

**Fix.** A step of that scan ends after 2 MiB, and the next starts only when the log has room.
With a full log, a lookup leaves the redefinition of a fact that has a value to `StaleFinder`. The fact is STALE with the same version either way. It still logs deletes, and the redefinitions of absent and failed facts.
The tester's script then passed.

**Tests.** `HeapBudgetTest.newLeaderLogsRedefinitionsOfLargeFactsInSteps` and `lookupOfRedefinedLargeFactsAddsNothingToAFullLog` fail without the fix. `lookupSeesADeleteWhileTheLogIsFull` covers the exception.
A first version of the first test killed the leader before the write, and passed without the fix.

**Cost.** None was measured.

**Left,** from reading the code. A page of a listing that runs between two such writes logs all its redefinitions. [Defines did too](define-logs-large-redefinitions.md).
