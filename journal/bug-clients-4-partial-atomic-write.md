# An atomic write was applied in part when a later put overtook it

**Found by** an independent tester (a model), on real processes.

**Symptom.** One client wrote x and y atomically, and put x before that had returned. A read saw the new x with the old y, and a later read
the new y.

**Cause.** The cluster skipped only the keys that a later write of the client had changed, and applied the others at a later revision.

**Fix.** In both SDKs, writes overlap only if they replace the same set of keys, so an overtaken write is dropped whole. Serializing all
writes of several keys was rejected, because the holds of a feed of `putAll` calls would add up. For older SDKs, other clients and abandoned
attempts, an entry of format 3 refuses a partly overtaken write with `HISTORY_EXPIRED`, which every client already reads as "this attempt
was not applied".

**Cost.** Writes whose key sets only partly overlap take a round trip and a hold each. With the Java SDK of 0.4.0, such an overtaken write
fails with `RetryableException`.

**Tests.** `ChangeOrderTest.atomicWriteOverlapsOnlyWritesOfTheSameKeys`, `RootStateTest.partlyOvertakenWriteIsRefusedWholeSinceFormatThree`,
and `test_put_waits_for_an_atomic_write_of_more_keys` in `conformance/test_sdk_faults.py`.
