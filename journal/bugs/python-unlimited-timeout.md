# A Python call with an unlimited timeout never returned

**Found by** a model that checked the SDK's assumptions about gRPC's deadlines.

**Symptom.** With `timeout_s` of `math.inf` or 1e10, a call to a healthy node hung.

**Cause.** gRPC's deadline overflowed, so each attempt expired at once, and was retried for ever.

**Fix.** A call's timeout is at most 1e8 s. A `timeout_s` that is no number is refused.

**Cost.** None at run time.

**Test.** `conformance/test_python_timeouts.py`.
