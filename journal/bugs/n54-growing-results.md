# N54: growing results killed nodes despite the guard

**Found by** an independent tester (a model). One write made 20,000 values grow from 100 bytes to 64 KiB, on heaps of 512 MiB.

**Cause.** The heap was measured only at a collection, and every result was accepted while that figure was below 90%. The guard also ignored inputs and closures.

**Fix.** The monitor adds the change of the large records since the last collection. `CommitWriter` admits the growth of the whole record and its segment in bytes (see N53).
A result that fits only once earlier ones are reported runs again after 500 ms, and one that does not fit makes its fact FAILED, without counting against the worker.

**The first fix was not enough.** The tester's script passed, but a second write, which only replaced the large values, then killed all three nodes at 90% of the heap. Each of nine
shards could have 32 MiB of unapplied entries, and a slot 128 results. The heap's level is now 80%, the shards share 1/32 of it for entries, and a slot prefetches 256 KiB of results.
The nodes then survived that write, and restarts of one and of all nodes, with values of 64 KiB and of 1 MB.

**Cost.** Near the level, a function may run twice. Large values fill 80% of the heap instead of 90%, and have less pipelining on a small heap.

**Tests.** `MemoryAdmissionTest.resultsWithinOneHeartbeatShareTheFreeMemory`, `MemoryMonitorTest.largeRecordsCountBeforeTheNextCollection`, `HeapAdmissionTest` and `LeaseWindowTest`.
