# A relay kept the requests of expired calls for a paused node

**Found by** an independent tester (a model), on real processes. It was a gap in [an earlier fix](relayed-unary-requests.md).

**Symptom.** Writes of 4 MiB with a deadline of 0.25 s were relayed to a paused node for 14 s. None was refused, and the relay's resident memory grew from 286 to 2,283 MiB.

**Cause.** A request stopped counting toward the limit when its call expired, but stayed in the transport behind the blocked socket.

**Fix.** After such a call, the relay sends a health check on the same channel, and counts the request until that has ended in any way. Closing the channel
would also end the streams of a target that is only slow.

**Cost.** One health check for each relayed call of over 1 KiB that expires or is cancelled. Smaller requests still have no limit until the keepalive fails, after 15 s.

**Test.** `GrpcServerTest.relayCountsExpiredRequestsUntilTheirTargetReadsAgain`.
