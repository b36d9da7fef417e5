# N40: a relay never recovered from a connection that was half-open from its start

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a node's port had accepted connections without answering for 3 s, a relayed consumer never got that node's notices.

**Cause.** grpc-java stays in the state CONNECTING while it waits for the peer's settings, and the relay replaced only failed channels.

**Fix.** The relay shuts down a channel that has been connecting for 6 s.

**Cost.** A relay cannot use a link whose handshake always takes over 6 s.

**Tests.** `GrpcServerTest.relayReplacesAConnectionWhoseHandshakeNeverEnds`.
