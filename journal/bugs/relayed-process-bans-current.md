# A delayed relayed frame could ban a node's current process

**Found by** a reviewer (a model), by reading the [fix for replaced processes](replaced-process-votes.md). A test with a real transport showed it.

**Symptom.** A node that had never heard a peer's earlier process got a delayed frame of it through a relay. It then refused the peer's current process until one of the two restarted.

**Cause.** Process ids were random, so the process that a node heard last counted as the newest.

**Fix.** A process id starts with the time of its start. A relayed frame of an unknown process with a lower id is dropped, and replaces nothing. No promise depends on that clock: it
only ever drops a frame, and a direct hello from the node's address is admitted as before.

**Cost.** A node that restarts with an earlier clock than at its previous start cannot reach a peer through a relay until they have been connected directly.

**Tests.** `PeerTransportTest.delayedFrameOfAnUnknownEarlierProcessDoesNotReplaceTheCurrentOne`, `ProcessHistoryTest`.
