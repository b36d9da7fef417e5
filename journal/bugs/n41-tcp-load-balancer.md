# N41: behind a TCP load balancer, a client stayed on a partitioned node

**Found by** an independent tester (a model), on real processes.

**Symptom.** Every call failed, although the load balancer sent new connections to healthy nodes.

**Cause.** The node still answered `GetTopology`, so the connection never counted as silent.

**Fix.** At an address that no member advertises, the Java SDK reconnects after 6 s in which no node has completed a barrier, or in which a
worker or consumer has reached only a minority. The Python SDK takes a new connection after a failure there, at most once a second.

A later trial on real processes showed that a Java worker or consumer never reconnected: a node counted as reached while its relay kept failing.
It now counts only while that relay answers.

A further tester (a model) found that a Java worker stayed on a minority side with half of the nodes. The SDK counted reachable members, and now counts root voters
(`PortForwardTest.consumerReconnectsWhenItsNodeStopsRelaying` with four nodes).

**Cost.** Through a port forward to a node without a majority, the Java SDK's reconnection turns a pending refusal into an unknown outcome.

**Tests.** `test_load_balancer_gets_a_new_connection_after_its_node_is_cut_off` in `conformance/test_sdk_faults.py`, and
`PortForwardTest.consumerReconnectsWhenItsNodeStopsRelaying`.
