# A recovery enlarged every fact, and the failures then exhausted the memory

**Found by** an independent tester (a model), on one real node.

**Symptom.** A node had 600,000 small facts in 71% of 128 MiB. After `--force-members`, up to 400,000 facts failed for lack of memory, and the node exited with `OutOfMemoryError`.

**Causes.**

- An epoch raises versions, revisions and terms to the microseconds since 1970. Their varints made each commit about 37 bytes longer, and admission had reserved nothing for that.
- A failure was not admitted. Its withdrawal moves the record to a larger cell, and its run gets index postings.
- A compaction could allocate a sixteenth of a table before it released any memory.

**Fix.** The forecast includes the growth. A run's first failure has its own memory level, above which the run is repeated later. A compaction of a mostly full table moves half as much at once.
In two runs the node then refused definitions at 495,000 facts, and kept running through the recovery.

**Second fix.** In those runs, a third or more of the facts stayed FAILED. So did 63,000 of 190,000 facts with six inputs each, in 64 MiB. There were three more causes:

- Each failure added a second posting for every key of its commit. A run is now indexed only by the keys that its commit lacks.
- The burst of longer records fragments the table, and a result that was refused meanwhile added a withdrawal. Such a result is now only delayed.
- The forecast had one figure for all facts, but each key's version grows by up to 7 bytes. With only the first two changes, 90,000 of 200,000 facts stayed FAILED.

That node now refuses definitions at 155,000 facts, and all were VALID about 10 s after `--force-members`.

**Not covered.** The forecast omits closure segments, and a failure that a fact inherits from an input is not admitted.

**Cost.** Before its first recovery, a node holds about 17% fewer of those 140-byte facts, and about 20% fewer again of the facts with six inputs. Above 96%, a failed fact stays STALE, and its withdrawal is late.
During a compaction and for 10 s afterwards, a fact whose result does not fit is STALE instead of FAILED. A memory report has one more field.

**Tests.** In `MemoryLimitsTest`: `commitsCountWithTheirSizeAfterARecovery`, `failureThatDoesNotFitIsRepeatedLater`, `failedRunsAddNoPostingsForTheKeysOfTheirCommits`,
`resultIsDelayedDuringACompactionAndFailsIfTheShortageOutlastsIt` and `growthAfterARecoveryCountsEachKeyOfACommit`.
