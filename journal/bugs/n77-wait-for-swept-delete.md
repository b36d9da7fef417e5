# N77: on a restarted node, a wait for a swept delete was done at once

**Found by** an independent tester (a model).

**Symptom.** After a delete, a sweep and a restart, the wait was done while all dependents were STALE with the deleted value.

**Cause.** Without the revision's keys, the wait covered the keys whose version was at least that revision. A dropped tombstone has no version.

**Fix.** `WrittenKeys` covers every key that the revision may have named: keys written since, tombstones, functions, and records that a commit read
and that no longer exist. The sweep of a fact's row leaves only stale marks, so a marked fact counts too. Covering every fact that is not VALID was
simpler, but one unrelated FAILED fact would then fail every such wait.

**Cost.** Such a wait can cover facts that an earlier delete or function version made STALE.

**Test.** `WaitCoverageTest.waitOnRestartedNodeCoversSweptChanges`.
