# A feed of atomic writes with different key sets timed out

**Found by** an independent tester (a model), on real processes. It was a regression, and was never released.

**Symptom.** With no fault, 1,347 of 1,500 `putAll` calls at 50 a second timed out. They shared one key, and alternated a second.

**Cause.** Writes whose key sets differ waited for each other, to stay atomic. Each then took its own hold, so the queue grew.

**Fix.** Both SDKs merge the unconditional evidence writes that must wait into one atomic write, with the last change of each key
(`WriteGroup`, `_groups.py`). A group closes when its first member has its locks, when it is full, or before another kind of write of its
keys. A member that a later one has overwritten is sent afterwards with its lower sequence. The cluster drops it, and assigns a revision
that no condition matches. Letting the writes overlap again was rejected: a node reorders them, and a dropped one would have to fail.

**Cost.** An overwritten member takes up to one more round trip and hold. In Java, members share a refusal, such as a hash collision.
Writes with conditions or changes of facts are not merged.

**Tests.** `ChangeOrderTest.waitingWritesWithDifferentKeysAreMerged` and `writesAreNotMergedAcrossACompareAndSet`, and
`conformance/test_python_writes.py`.
