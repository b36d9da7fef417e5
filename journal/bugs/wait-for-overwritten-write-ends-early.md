# A wait for an overwritten write ended while most dependents were STALE

**Found by** an independent tester (a model).

**Symptom.** Two writes of one key shared a log entry. The wait for the first was done with 14,000 to 25,000 of 30,000 dependents STALE.

**Cause.** That write reports the reserved log index before its revision R. While a shard searched for the dependents of R, it reported R - 1 as processed.
The wait then dropped each candidate that had no repair yet.

**Fix.** During a search, the processed revision is the previous revision, and not the previous index. Translating the index in the node that receives the wait
was not built: a node that has lost its history of revisions cannot tell that an index was reserved.

**Cost.** None.

**Test.** `OverwrittenWriteWaitTest`.
