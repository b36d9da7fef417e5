# A feed of atomic writes with different key sets timed out

**Found by** an independent tester (a model), on real processes. It was a regression from [the fix of partial atomic writes](clients-4-partial-atomic-write.md).

**Symptom.** With no fault, 1,347 of 1,500 `putAll` calls at 50 a second timed out. They shared one key, and alternated a second.

**Cause.** Writes whose key sets differ waited for each other in the SDK, to stay atomic. Each then took its own hold, so the queue grew.

**An attempt that failed.** Commit 7d303f8c merged the waiting writes into one atomic write, which ended the timeouts. An overwritten member was sent
again afterwards, only to get a revision that matches no condition. Its other keys had taken effect in the merged write, so it reported a later revision
than theirs, and `factd verify` found over 13,000 violations in each of two runs. Only the cluster can give each write its outcome.

**Fix.** The SDKs send such writes at once, and the root leader orders them before it holds them. A write names in `previous_sequences` the unfinished
writes of several keys that it must follow. `WriteSequencer` defers it until those are held, appended or applied. They share a key with it, so they
are published in its revision or an earlier one, and a change of the leader loses only a suffix of that order. The field does not reach the log.

A named write may never arrive, because a node refused it or its caller gave up. The receiving node then ends the attempt after 2 s, and the retry names
only the writes that are still unfinished. Its successors wait for that retry, and Java's retry budget goes to the oldest call. Two other designs were rejected without being built. Refusing an early write when it is applied would cost
a hold for each reordering. Admitting it after a timeout would fail a named write that is merely slow.

**Cost.** One protocol field, and up to 32 MiB on the root leader. A failed write of several keys [affects its successors](feed-never-recovers.md).
After a failover, later writes wait for the retries of earlier ones. A node of 0.4.0 ignores the field.

**Tests.** `WriteSequencerTest`, `WriteOrderTest`, `test_atomic_writes_with_different_keys_share_a_hold` in `conformance/test_sdk.py`, `ChangeOrderTest.writeNamesTheLastAtomicWriteOfEachKey` and `retryOmitsAPreviousWriteThatHasFailed`,
and `test_write_names_the_unfinished_atomic_writes_of_its_keys` in `conformance/test_sdk_faults.py`.
