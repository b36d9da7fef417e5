# A Python worker ended its own streams while its functions computed

**Found by** an independent tester (a model).

**Symptom.** Eight slots ran pure-Python functions of 12 s of CPU time each. The worker cancelled its streams, discarded
all eight runs, and needed 16 runs or more for the eight facts.

**Cause.** The worker queued a heartbeat every 75 ms, whether or not the last one had left. grpcio sends one message at a
time and needs the GIL several times for each, so it sent fewer. The queue grew without bound, and the watchdog's probe
waited at its end until the stream timed out.

**Fix.** No heartbeat is queued while the stream has a queued request, which renews the leases too. Reads and results are
bounded by the slots and the leases.

The Java worker sends from its I/O thread, which shares no lock with the functions, and gRPC writes all its buffered
messages together. It is unchanged.

**Cost.** None.

**Test.** `test_heartbeat_is_not_queued_behind_another_request` in `conformance/test_python_dispatcher.py`.
