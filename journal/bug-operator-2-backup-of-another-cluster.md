# operator-2 and R20: `backup create` stored another cluster's data

**Found by** an independent tester (a model), on real processes. A review (a model) had noted that the command needed a connection to every leader.

**Symptom.** The command reached its cluster through a port forward, and another cluster listened at the advertised address. The backup had
the other cluster's data, and `verify` accepted it.

**Cause.** The download opened its own connections to the advertised addresses, with no cluster uid or node id.

**Fix.** Every capture names the cluster and the node. If the advertised address does not lead to the cluster, an endpoint relays the capture (`NodeChannels`).

**Cost.** One more call for each node, and 5 s for each advertised address that is silent.

**Test.** `BackupRoutingTest`.
