# A Python client retained its closed publishers and consumers

**Found by** a model, by reading.

**Symptom.** A closed publisher or consumer could not be collected before its client.

**Cause.** The client's lists of children and of locks only grew. Every flush checks all of those locks.

**Fix.** A child removes itself, and a publisher its lock, as the last step of closing. Until then, closing the client still waits for it.
A publisher with an unreported failure stays. Without that rule, a tester (a model) interrupted a publisher's `close`, and the client's `close` did not report the discarded values.

**Cost.** None.

**Test.** `test_client_retains_no_closed_child` in `conformance/test_python_services.py`.
