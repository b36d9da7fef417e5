# A shard's files, copied over an empty replica, stopped the node

**Found by** an independent tester (a model), who followed the manual with `cp -R`.

**Symptom.** The node exited with "entry 1 is missing", and recommended a restore.

**Cause.** The empty replica's first segment stayed beside the copy's compacted log, and the gap counted as damage.

**Fix.** A log deletes a first segment that starts at index 1 and has no entry, if another follows. A snapshot must still cover everything before the remaining segments.

**Cost.** None. A copy over a replica that has entries is still refused if it leaves a gap, so the manual says to replace the directory.

**Tests.** `GroupStorageTest.compactedLogThatWasCopiedOverAnEmptyReplicaIsOpened`, `emptyFirstSegmentIsDamageUnlessASnapshotCoversTheGap`.
