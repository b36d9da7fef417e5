# N43: a host name whose first address was silent never connected

**Found by** an independent tester (a model), on real processes.

**Symptom.** A put failed after 60 s, although two of the name's three addresses answered.

**Cause.** gRPC stays at the first address that accepts a connection, and each new channel started there.

**Fix.** After a timeout, each attempt takes the next address of the name, until one connects. Shuffling the addresses was rejected, because
it can choose the silent one again.

**Cost.** Each silent address still takes 6 s.

**Tests.** `conformance/test_java_host_names.py`.
