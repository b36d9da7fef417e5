# N38: the Python SDK never replaced a silent connection

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a proxy began to discard the bytes of existing connections, every call failed for as long as the test ran.

**Cause.** Each address kept one channel for ever.

**Fix.** A connection that ignores a probe for 0.5 s takes no new calls. Its calls and streams move after 2 s of silence, or after 6 s if
the node answers on the new connection. Channels no longer share TCP connections.

**Cost.** A slow node gets up to one new connection a second from a waiting client.

**Tests.** `test_silent_connection_is_replaced` in `conformance/test_sdk_faults.py`.
