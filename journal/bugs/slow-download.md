# Behind a port forward, the Java SDK cut off a slow download

**Found by** an independent tester (a model), on real processes. It was a regression from [the fix of N41](n41-tcp-load-balancer.md).

**Symptom.** A read of 14 MB at 1 MB/s always failed with "the node reaches no majority".

**Cause.** The health probes waited behind the response, and a late probe counted as isolation.

**Fix.** The 6 s start again when a probe is answered, however late, and when a topology poll takes 1 s. An isolated node answers polls at once.

**Cost.** A client stays on an isolated node while its connection is congested, until [the node refuses a probe](isolated-node-with-late-polls.md).

**Test.** `PortForwardTest`.
