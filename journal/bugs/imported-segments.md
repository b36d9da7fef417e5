# Imported segments passed no admission

**Found by** an independent reviewer (a model) of the fix of N54. Sixty totals in 24 shards read 1,500 facts with wide closures. Each shard copied all their segments, and the node died.

**Cause.** Only a commit's own segment was admitted. An import also ignored a full log.

**Fix.** `InputResolver` admits the missing segments of an input together. A read waits while the log is full or the reports are outstanding, and fails its fact if they do not fit. A closure
that arrives in parts waits before each further part.

**Left.** The first part, of 4 MiB, is not admitted. A fact that waits for a part stays STALE.

**Cost.** Near a memory level, a read of a wide input waits for the next reports, and its fact can be FAILED although its own result would fit.

**Test.** `WideRunMemoryTest.shardImportsNoClosureOfAnInput`.
