# N54: growing results killed nodes despite the guard

**Found by** an independent tester (a model). One write made 20,000 values grow from 100 bytes to 64 KiB, on heaps of 512 MiB.

**Cause.** The heap was measured only at a collection, and every result was accepted while that figure was below 90%. The guard also ignored inputs and closures.

**Fix.** The monitor adds the change of the large records since the last collection. `CommitWriter` admits the growth of the whole record and its segment in bytes (see N53).
A result that fits only once earlier ones are reported runs again after 500 ms, and one that does not fit makes its fact FAILED, without counting against the worker.

**Cost.** Near the level, a function may run twice.

**Tests.** `MemoryAdmissionTest.resultsWithinOneHeartbeatShareTheFreeMemory` and `MemoryMonitorTest.largeRecordsCountBeforeTheNextCollection`.
