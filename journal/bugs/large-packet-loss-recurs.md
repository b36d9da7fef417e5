# A node that lost large packets led again after five minutes

**Found by** a developer (a model), as the cost of [an earlier fix](leader-without-a-lane.md).

**Symptom.** While the fault lasted, the node's degradation ended after five minutes. It regained its shards, which stalled until it stepped down again.

**Cause.** The report of lost entries ended by time. A follower sends nothing large, so nothing had tested the fault.

**Fix.** When that time ends, the node sends a ping of 128 KiB on the bulk lane, to each live node in turn, and stays degraded until one is answered. The interval doubles from 5 s to 5 minutes. The message needs feature level 1.

**What remains.** The first detection takes about 5 s, because only a connection's timeout tells a lost entry from a [slow link](n20-large-entry-on-slow-link.md). A restart forgets the fault.

**Cost.** A lost ping stalls one of the node's bulk connections for 4 s, and with it the acknowledgements to that peer. That delays commits only in a group that needs this node for its majority.
After a long fault, the degradation can outlast it by five minutes.

**Test.** `PartialFailureTest.nodeThatHasLostEntriesRegainsItsShardOnlyOnceItsLargePacketsArrive`.
