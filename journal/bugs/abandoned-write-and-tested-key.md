# A write that timed out could apply after a later write of a tested key

**Found by** an independent tester (a model).

**Symptom.** A write that put `owner` if `lock` was absent timed out. The client then deleted `lock`, and the delayed
attempt applied, although its condition was false in the order of the calls. Likewise, a put of `lock` that had timed
out applied after a later condition had found `lock` absent. Both SDKs had both cases.

**Cause.** `previous_sequences` names only unfinished writes, and the root's key claims ordered only two changes of a key.

**Fix.** Each attempt carries `last_abandoned_sequence`. When such a write gets its outcome, the root adds a claim for each
key that it changes or tests. These refuse the client's writes up to that sequence which use the key in the other way.
Entries without the field replay as before, and snapshots keep their format.

Cancelling each abandoned write first, as a define does, would need a round trip for every value of a feed that an outage
has failed.

**Cost.** One new field. After each abandoned write, each key that the client then writes takes one more entry in the
history of keys. A blocking compare-and-set that is older than an abandoned write, and that one on another thread
overtakes, fails as retryable.

**Tests.** `test_timed_out_write_does_not_apply_after_a_later_write_of_a_tested_key` in `conformance/test_sdk.py`, and
`RootStateTest.failedConditionFencesOnlyTheAbandonedWritesOfItsClientAndKey`.
