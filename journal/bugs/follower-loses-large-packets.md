# A node that led nothing lost large packets unnoticed

**Found by** a developer (a model), who followed an unconfirmed lead and reproduced it with a proxy that stalled each peer connection of a root learner at its first read above 1,400 bytes.

**Symptom.** After definitions of 3 KB, every `explain` of them on that node failed. The node was ready, and `factd status` reported either nothing about it or slow responses.
Only a large evidence write made it not ready.

**Cause.** Only [a leader](leader-loses-large-packets.md) detected the loss. The transport knew of each link, but only to choose a relay.

**Fix.** A node is degraded for the loss of large packets while the bulk lane alone keeps failing on most of its links, and on at least two.

**What remains.** The reads still fail, because no path to the node works. A link without large messages shows no loss, so an idle node, or one of a large cluster, may report none.

**Cost.** None.

**Test.** `PeerTransportTest.onlyTheNodeWhoseLinksAllLoseLargeFramesReportsThat`.
