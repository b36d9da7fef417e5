# N58: idle connections used up the file descriptors

**Found by** an independent tester (a model). With `ulimit -n 1024` and 1,100 idle gRPC connections, the node exited at its next new log file.

**Cause.** The gRPC port accepted any number of connections, before any token was checked. The HTTP port's 2,048 could also exceed the limit.

**Fix.** `ConnectionLimiter` gives the gRPC port half of the descriptors, and the HTTP port an eighth. The shares are separate, so that a leaking gRPC
client does not fail the liveness probe.

**Cost.** A node with the packaged limit of 65,536 accepts at most 32,768 gRPC connections.

**Test.** `ConnectionLimitsTest.idleConnectionsLeaveDescriptorsForTheLog`.

## The peer port

It had no limit, because it closes a connection that is silent for 4 s. A second tester (a model) showed that this bounds their age, and not their number: 1,100 at once stopped the node again.

**Fix.** The same limiter allows the connections of the known nodes, plus a sixteenth of the descriptors.

**Cost.** While idle connections fill that share, a peer that reconnects is refused, and retries.

**Test.** `ConnectionLimitsTest.idleConnectionsToThePeerPortLeaveDescriptorsForTheLog`.
