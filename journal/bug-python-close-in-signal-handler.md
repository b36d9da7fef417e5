# `close()` in a signal handler could hang the Python client

**Found by** an independent tester (a model), in 1 of 10 runs.

**Symptom.** The process never ended.

**Cause.** The handler ran while its own thread held the lock of the connections.

**Fix.** The lock is reentrant. That alone let gRPC's `ValueError` escape in 4 of 60 runs, so a call that meets its closed channel now
raises `PermanentError`.

**Cost.** None.

**Tests.** `conformance/test_python_close.py`.
