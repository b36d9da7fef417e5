# A recovered peer stayed in `relayed_nodes`

**Found by** an independent tester (a model), who read [an earlier fix](can-stop-approves-an-outage.md).

**Symptom.** The status listed a peer that had been silent for a second until its next direct message. On an unused link, `factd node can-stop` could thus refuse a safe stop.

**Cause.** Only a message reset the count of unanswered ticks, and nothing probes an unused route.

**Fix.** A silent link is reported only while it is being probed, as a relayed one is.

**Cost.** None.

**Test.** `RouteTableTest.peerThatRecoversWhileItsRouteIsUnusedNeedsNoRelay`.
