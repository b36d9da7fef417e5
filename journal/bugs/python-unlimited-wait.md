# Python waits overflowed with an unlimited timeout

**Found by** an independent tester (a model).

**Symptom.** With `timeout_s=math.inf`, closing a consumer raised `OverflowError` and did not wait for its handler.
`wait_for_termination`, a worker's `shutdown_timeout_s` and `lease_s`, a function's `timeout_s` and a lookup's `wait_s`
overflowed too.

**Cause.** Only the deadlines of calls were limited. The other times went to `Thread.join`, to `Event.wait` or into a
`uint32` field as they were.

**Fix.** Every wait is limited to 1e8 s, and every field to its maximum of about 49 days. A node refuses a `wait_s` above
its own limit, as before.

**Cost.** None.

**Tests.** The two tests `with_unlimited_timeouts` in `conformance/test_python_timeouts.py`.
