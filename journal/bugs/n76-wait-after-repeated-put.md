# N76: a wait for a repeated write was done before any repair

**Found by** an independent tester (a model).

**Symptom.** After the same value was put twice, a wait for the second revision reported that all dependents were repaired. All 20 were STALE.

**Cause.** A node remembered the keys that a revision had changed. A repeated put, delete or function version changes none.

**Fix.** A node remembers the keys that the revision's applied writes named. A commit reflects the write if its closure entry has at least the version
that the key had after the write. Comparing the commit's revision alone would have made the wait cover facts that are STALE for an unrelated reason.

**Cost.** Each node hashes a write's keys once more.

**Test.** `WaitCoverageTest.waitForRepeatedWriteCoversTheRepairsOfTheFirst`, and `waitForRepeatedPutIgnoresFactThatIsStaleThroughAnotherKey` for the
opposite mistake.
