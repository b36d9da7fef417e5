# A failed fact without a worker blocked every wait once its wide input had changed

**Found by** an independent tester (a model), with real processes.

**Symptom.** A report read a total of 45 records, and failed. Its workers stopped, and one record was written. Every later wait timed out, and the report was listed as a possible dependent of every key.

**Cause.** The run's closure referred to the total's segment. Only records counted as references, so the shard dropped the stale segment, and the run's keys were unknown.

**Fix.** A segment stays while the leader's history of a run lists it. The logged keys would not do, since they end at 256.

**Cost.** A failed run keeps its segments as a commit does. Those of later, superseded runs stay only while they are at most 16.

**Test.** `WaitCoverageTest.failedRunKeepsItsKeysAfterItsWideInputHasChanged`.
