# Restarts beside a dead member let the log grow without bound

**Found by** an independent tester (a model), on real processes.

**Symptom.** A node that restarted once in each snapshot interval kept 45 MiB of log, against a bound of 20 MiB.

**Cause.** After a start, the log's base is the snapshot's index, although older segments exist. The next compaction was through that same index, and was skipped.

**Fix.** The log tracks what it has told the storage to delete, apart from its base. Deleting at the start was rejected: after a crash, the rename of the snapshot may not be durable yet. The fix costs nothing.

**Test.** `CompactionTest.restartedReplicaDeletesTheLogBeforeItsPreviousSnapshot`.
