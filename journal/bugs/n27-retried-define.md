# N27: a retried define undid an acknowledged delete

**Found by** an independent tester (a model), on real processes.

**Symptom.** A define was applied and its response lost. Another client deleted the fact, a sweep dropped the tombstone, and the retry
created the fact again.

**Cause.** After ABORTED, the Java SDK fetched a new base revision or request id even if an earlier attempt may have applied.

**Fix.** It renews them only while no attempt may have applied, and otherwise throws `UnknownOutcomeException`. The Python SDK now also
reports INVALID_ARGUMENT after such an attempt as unknown.

**Cost.** Such a define fails, and the caller decides whether to repeat it.

**Tests.** `FactdClientTest.defineThatMayHaveAppliedKeepsItsBaseRevision`, and `test_refusal_after_a_lost_response_is_an_unknown_outcome` in
`conformance/test_sdk_faults.py`. The former test of this path asserted the renewal after a broken connection; it now uses a refusal.
