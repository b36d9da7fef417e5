# A relay buffered any number of unary requests for a paused node

**Found by** a tester (a model), by reading.

**Symptom.** A node with a heap of 400 MiB accepted 200 writes of 4 MiB for a paused node, and kept them until the connection's keepalive failed. It did not exit in that run.

**Cause.** gRPC has no flow control for the single request of a call, and relayed calls bypass the node's admission.

**Fix.** A node has at most 64 MiB of such requests unanswered, plus one. Requests of up to 1 KiB are exempt, so a status call to a healthy node is not refused.

**Also examined,** by reading. A relayed stream holds one message in each direction. Frames that the peer transport relays share its bound of 128 MiB for each peer and lane.

**Cost.** Large relayed calls can get `RESOURCE_EXHAUSTED` while any target is paused. A [later fix](stalled-relay-target.md) limits that to the calls for the paused node.

**Test.** `GrpcServerTest.relayBoundsItsUnansweredUnaryRequests`.
