# N32: a scan used another cluster's shard count

**Found by** an independent tester (a model), on real processes.

**Symptom.** With another cluster's node at a dead member's address, `scanFacts` returned 296 of 900 facts, and no error.

**Cause.** Nodes exempt `GetTopology` and `GetNodeStatus` from the uid check, and the SDK checked only the topologies of its own polls.

**Fix.** Every response passes through `ClusterIdentity`, which turns a topology or status with another uid into UNAVAILABLE. Such a node no
longer counts as connected. The commands that read a topology use the same path.

**Cost.** A client must be created again if its cluster is founded again.

**Tests.** `ResponseOriginTest.topologyAndStatusOfAnotherClusterAreRefused`, and `test_topology_of_another_cluster_is_not_used` in
`conformance/test_sdk_faults.py`.

`ResponseOriginTest.topologyAndStatusOfAnotherClusterAreRefused` failed now and then on a loaded machine. The SDK closed the foreign node's channel while
the status call was in flight, and that call reported only gRPC's shutdown. It now reports why the channel was closed.
