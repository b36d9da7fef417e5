# Unrelated deletes kept a wait for evicted FAILED facts from ending

**Found by** an independent tester (a model), on a real node.

**Symptom.** A put failed more facts than the task limit holds, while a client deleted an unrelated record every 2 s. After each sweep, the wait counted 25,000 of them as STALE again, and it never ended.

**Cause.** A key of the failed run that has no row may have had a tombstone, if any was dropped since. Nearly every run has such keys: the fact's own, and its function.

**Fix.** A sweep makes the keys unknown, not changed. As for other unknown keys, a failure counts if it is from the wait's first revision or later.

**Cost.** A wait that begins later still lasts until the next retry. A sweep reads each stale record once more.

**Regression.** A second tester (a model) deleted the bad input itself. After the sweep, a wait counted the facts that had not run again as FAILED. A sweep now clears the logged failure of each fact whose run has a changed key.

**Tests.** In `StatusRowWaitTest`: `sweepOfAnUnrelatedTombstoneLeavesReleasedFactsFailed` and `sweepOfADeletedInputDoesNotMakeReleasedFactsFailedAgain`.
