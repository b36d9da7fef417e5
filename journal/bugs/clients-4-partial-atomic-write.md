# An atomic write was applied in part when a later put overtook it

**Found by** an independent tester (a model), on real processes.

**Symptom.** One client wrote x and y atomically, and put x before that had returned. A read saw the new x with the old y, and a later read
the new y.

**Cause.** The cluster skipped only the keys that a later write of the client had changed, and applied the others at a later revision.

**Fix.** No write overtakes a write of several keys. At first the SDKs waited for such a write unless it replaced the same keys, which made feeds time
out. Now [the root leader orders them](review-sdk-4-writes-not-coalesced.md).
For older SDKs, other clients and abandoned
attempts, an entry of format 3 refuses a partly overtaken write with `HISTORY_EXPIRED`, which every client already reads as "this attempt
was not applied".

**Cost.** That of the ordering. With the Java SDK of 0.4.0, a partly overtaken write
fails with `RetryableException`.

**Tests.** `WriteOrderTest`, `RootStateTest.partlyOvertakenWriteIsRefusedWholeSinceFormatThree`,
and `test_write_names_the_unfinished_atomic_writes_of_its_keys` in `conformance/test_sdk_faults.py`.
