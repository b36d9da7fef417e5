# One node without a new token stopped Python workers and consumers

**Found by** an independent tester (a model), from reading.

**Symptom.** A consumer stopped with `PermanentError` if one node rejected its token, as during a rotation.

**Cause.** The probe before each stream treated any rejection as permanent. The Java SDK waits for such a node.

**Fix.** A rejected probe of one node is retried. The stream's own rejection, and one by the preferred node, still stop the service.

**Cost.** If one node never gets the token, its shards are not served, and only the log says so.

**Tests.** `test_consumer_waits_for_a_node_that_lacks_its_token` in `conformance/test_sdk_faults.py`.
