# Python streams never opened if a new connection took 2 s

**Found by** an independent tester (a model), on real processes. It was a regression, and was never released.

**Symptom.** Behind a proxy that delays each new connection, workers, consumers and publishers made no progress.

**Cause.** The SDK replaced a silent connection after 1 or 1.5 s, even one that was still opening, and its successor was as slow.

**Fix.** For each address, one replaced connection that has never answered keeps a probe for 20 s. If it answers before its successor, it
becomes the current connection again. Doubling the timeouts was rejected, because it would slow the recovery from a long outage.

**Cost.** Up to one more connection and thread for each silent address.

**Test.** `test_streams_open_although_every_new_connection_is_slow` in `conformance/test_sdk_faults.py`.
