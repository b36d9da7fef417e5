# operator-2 and R20: `backup create` stored another cluster's data

**Found by** an independent tester (a model), on real processes. A review (a model) had noted that the command needed a connection to every leader.

**Symptom.** The command reached its cluster through a port forward, and another cluster listened at the advertised address. The backup had
the other cluster's data, and `verify` accepted it.

**Cause.** The download opened its own connections to the advertised addresses, with no cluster uid or node id.

**Fix.** Every capture names the cluster and the node. If the advertised address does not lead to the cluster, an endpoint relays the capture (`NodeChannels`).

A second tester (a model) then put a *restored* copy of the cluster at the advertised address. It has the same uid, so the backup still took it, and so did both
SDKs, for which its epoch was the newer one. Calls to advertised addresses now also name the restore that they expect, and only a configured endpoint can change that.
A third tester (a model) reached the copy through a relay, which now names its own restore.
A copy that 0.4.0 restored has no restore revision, and SDKs of 0.4.0 send none.

**Cost.** A header and a topology field. A client whose configured endpoints are all gone after a restore needs a restart. One more call for each node, and 5 s for each advertised address that is silent.

**Tests.** `BackupRoutingTest`, `CaptureDownloadTest`, `GrpcServerTest.relayReachesNoRestoredCopyOfItsCluster`, and `conformance/test_python_restored_copy.py`.
