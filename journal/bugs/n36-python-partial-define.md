# N36: `define_all` reported that nothing changed after creating facts

**Found by** an independent tester (a model), on real processes.

**Symptom.** With an invalid definition in the second batch, it raised `PermanentError`, and 4,096 facts existed.

**Cause.** The error of a batch was raised as it was.

**Fix.** An error after the first batch is an `UnknownOutcomeError`.

**Cost.** A caller that handled `PermanentError` now gets `UnknownOutcomeError` for a later batch.

**Tests.** `test_partly_applied_bulk_define_is_an_unknown_outcome` in `conformance/test_sdk_faults.py`.
