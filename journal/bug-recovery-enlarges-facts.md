# A recovery enlarged every fact, and the failures then exhausted the memory

**Found by** an independent tester (a model), on one real node. **It is partly open.**

**Symptom.** A node had 600,000 small facts in 71% of 128 MiB. After `--force-members`, up to 400,000 facts failed for lack of memory, and the node exited with `OutOfMemoryError`.

**Causes.**

- An epoch raises versions, revisions and terms to the microseconds since 1970. Their varints made each commit about 37 bytes longer, and admission had reserved nothing for that.
- A failure was not admitted. Its withdrawal moves the record to a larger cell, and its run gets index postings.
- A compaction could allocate a sixteenth of a table before it released any memory.

**Fix.** The forecast includes the growth. A run's first failure has its own memory level, above which the run is repeated later. A compaction of a mostly full table moves half as much at once.
In two runs the node then refused definitions at 495,000 facts, and kept running through the recovery.

**Still open.** In those runs, a third or more of the facts were not repaired. The burst of longer records fragments the table, so some results are refused. Each such failure adds a second
posting for every key of its commit, which keeps the memory short. Failures that a fact inherits from an input are not admitted either.

**Cost.** A node holds about 17% fewer of those 140-byte facts before its first recovery. Facts of over 500 bytes are not affected. Above 96%, a failed fact stays STALE, and its withdrawal is late.

**Tests.** `MemoryLimitsTest.commitsCountWithTheirSizeAfterARecovery` and `failureThatDoesNotFitIsRepeatedLater`. `failedRunsAddNoPostingsForTheKeysOfTheirCommits` is expected to fail.
