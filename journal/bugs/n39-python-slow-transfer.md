# N39: a Python call with a transfer of several seconds never succeeded

**Found by** an independent tester (a model), on real processes.

**Symptom.** A call of 6 MB on a link of 1 MB/s failed after 20 s.

**Cause.** The probe queued behind the call's own bytes, failed, and cancelled the call.

**Fix.** grpcio does not expose a connection's byte counts. So a second probe uses a new connection, and if the node answers there, the call
gets 6 s, which doubles at each expiry up to 48 s. The first stalled attempt of a call is never cancelled, and the first answer wins.

**Cost.** After 6 s, a second attempt shares the link with the first.

**Tests.** `test_slow_transfer_is_not_abandoned` in `conformance/test_sdk_faults.py`.

**A second cause.** A later run of the tester's script failed again for the upload. The SDK cancelled a probe whose headers were still queued
behind the transfer. gRPC then sent RST_STREAM for a stream that the node had never seen, and the node closed the connection. A probe is no longer
cancelled (`test_python_probe.py`). A user's call that times out behind such a transfer can still cause that, and the transfer is then retried.
