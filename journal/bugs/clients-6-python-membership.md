# A Python client never learned of added nodes

**Found by** an independent tester (a model), on real processes.

**Symptom.** After two node replacements and the loss of the third original node, a client failed for ever on a healthy cluster.

**Cause.** It fetched the topology only once.

**Fix.** A background thread asks one address a second, in turn.

**Cost.** A thread, a call a second, and a connection to every node for each client.

**Tests.** `test_idle_client_learns_of_added_nodes` in `conformance/test_sdk_faults.py`.
