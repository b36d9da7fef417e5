# Leaders stepped down every few seconds on a link with a long round trip

**Found by.** an independent tester (a model), on real processes.

**Symptom.** Above a round trip of about 400 ms, no leader lasted, and lookups were refused. Above 500 ms, a replica that restarted beside a dead voter never rejoined.

**Cause.** SOFAJRaft has one heartbeat outstanding, and counts its timeout of 1 s from the time at which it sent the last answered one. That needs two round trips plus 200 ms.
`Rejoin` discarded a fencing round after 500 ms, before its replies arrived. Pre-votes, transfers, replies through a relay and connection attempts had fixed timeouts of 1 s too.

**Fix.** The transport measures the round trip to each peer twice a second, and takes the minimum of 4 s, which a pause does not raise. Older releases answer these probes.
The election timeout is at least five round trips. The timeouts of a query round, of silence and of a relayed probe grow with it too. A connection attempt gets 2 s, as a barrier does.

**Rejected.** Longer fixed timeouts, which would slow every failover.

**Cost.** Two small probes a second for each peer. A paused node is noticed one round trip later. One voter with a round trip above 200 ms lengthens its groups' election timeout.
A round trip of 2 s remains the limit.

**Test.** `LongRoundTripTest.groupElectsALeaderAndKeepsIt` and `replicaRejoinsBesideADeadVoter`, `RouteTableTest.choosesARelayWhoseRepliesTakeTwoLongRoundTrips`.
The connection timeout has no test, because a local proxy cannot delay a TCP handshake. Behind delay proxies, a failover took 6 s at 600 ms and 12 s at 1.2 s.
