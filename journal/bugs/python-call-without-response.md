# A Python call could raise `TypeError` while its client closed

**Found by** a model, as a warning in one run of a test that closes many clients.

**Symptom.** A thread of the SDK ended with "expected bytes, NoneType found".

**Cause.** gRPC reported the status OK without a response. That the closing of the channel caused this is inferred.

**Fix.** Such an attempt fails as UNAVAILABLE, so it is repeated, and a change counts as possibly applied.

**Cost.** None.

**Tests.** `test_call_that_ends_without_a_response_is_repeated` in `conformance/test_python_timeouts.py`.
