# N34: a Python consumer never learned of an added node

**Found by** an independent tester (a model), on real processes.

**Symptom.** While its endpoint was cut off from the other nodes, a consumer got no notices from the shards of a new node.

**Cause.** It opened streams from the preferred node's answer, and not from the newest topology.

**Fix.** It uses the newest topology, and polls all addresses in turn. The addresses also take turns as a second relay.

**Cost.** One more topology poll a second.

**Tests.** `test_consumer_finds_a_member_that_its_endpoint_does_not_know` in `conformance/test_sdk_faults.py`.
