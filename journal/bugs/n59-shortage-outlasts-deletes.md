# N59: deleting all facts did not end a shortage

**Found by** an independent tester (a model). After a shortage of 90%, a put of 1 byte was still refused a minute after all facts were deleted.

**Cause.** A table never released a page, and the critical level counted free cells as used.

**Fix.** Once over a sixteenth of its pages is free, a `RecordTable` moves the records out of its emptiest allocations, in steps, and releases those. Readers on other threads hold
raw addresses, so a released allocation stays reachable from an epoch object that they pin, and the collector frees it after them. The forecast no longer subtracts free cells.

It also took the mean of a sample for all facts without a value, so one value of 1 MiB could forecast gigabytes. It now takes the lower median of at least two.

**Rejected.** A pool of pages that all tables share does not help after a split, which leaves every page half full. Its free pages would also be of no use to hash tables and buffers.

**Cost.** A read loads one more field. A step of 16,384 records runs every 100 ms while a table is fragmented. Hash slots are not released.

**Tests.** `RecordTableTest.compactionReleasesTheMemoryOfRemovedRecordsWhileAReaderRuns`, and `MemoryAdmissionTest.valuesThatGrowInSmallStepsAreRefusedAndDeletesEndTheShortage` and
`singleLargeValueForecastsNoShortage`.
