# N37: a large write to a paused node blocked every Python call

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a write of 7 MB to a paused node, no call of the client returned until the node resumed.

**Cause.** The SDK relied on gRPC's deadlines, and gRPC ends no call while a write to its socket is blocked.

**Fix.** Calls, probes and streams wait on the SDK's own clock (`_calls.py`, `_watchdog.py`). Channels close on a thread of their own.

**Cost.** A waiting call wakes every 100 ms.

**Tests.** `test_blocked_socket_does_not_suspend_the_timeout` in `conformance/test_sdk_faults.py`.
