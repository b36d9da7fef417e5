# R2: a client that had seen a recovery accepted answers of the dropped nodes

**Found by** the journal of cluster identity, as a known limit.

**Symptom.** After `--force-members`, dropped nodes that were only paused answered a client with data from before the recovery.

**Cause.** The cluster uid survives a recovery, and nothing else identified the two sides.

**Fix.** Every gRPC and HTTP response has the header `factd-recovery-epoch`. Both SDKs keep the highest value, and discard each message or
rejection with a lower one, also on open streams. A node ends a stream when its epoch changes, and a relay passes on its target's epoch. A
restore counts as an epoch here (`restore_revision` in the layout), or a client that had seen a later recovery would refuse the restored
cluster. An earlier attempt sent the epoch in requests, and learned it from topology polls. Its test failed now and then, because a call
could succeed before the next poll, and it did not cover open streams.

**Cost.** A response header and a layout field. A client that has seen a recovery must be restarted if the operator goes back to the old
nodes. A new client has no epoch to compare. HTTP clients must compare the header themselves.

**Tests.** `DroppedNodeTest`, `RestoreEpochTest`, `ResponseOriginTest`, `GrpcServerTest.streamHasOneRecoveryEpoch`, and two epoch tests in
`conformance/test_sdk_faults.py`.
Without the comparison of epochs, `DroppedNodeTest.clientThatHasSeenTheRecoveryRefusesTheirAnswers` fails because the client accepts an answer.
With it, the test passed 20 of 20 runs on 32 cores, whose load average was 722 before the runs and 116 after them.
