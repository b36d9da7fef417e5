# N33: the Python SDK adopted another cluster's topology

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a foreign node had used a member's address for some seconds, a consumer missed the notices of some shards for ever.

**Cause.** The SDK compared only revisions.

**Fix.** A topology with another uid is a failed call (`ClusterIdentity`).

**Cost.** A client must be created again if its cluster is founded again.

**Tests.** `test_topology_of_another_cluster_is_not_used` in `conformance/test_sdk_faults.py`.
