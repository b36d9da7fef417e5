# Five faults of client connections

**Found by** an independent tester (a model), who tried faults that users of similar systems have reported.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Behind a proxy that limits a connection's age, a slow Java function never committed. | A channel leaves the state READY after a graceful GOAWAY too, and the SDK then cancelled its calls. | It only stops using the channel. The calls of a broken connection end by themselves. | `test_stream_outlasts_a_graceful_goaway` |
| Three graceful shutdowns during a long run made a healthy fact FAILED. | A lease that is open at the end of its stream counts as a crash. | At the shutdown timeout, both SDKs release the running leases. They wait for the outcomes, because a release passes a barrier, and the end of the stream would overtake it. | `test_shutdown_during_a_long_run_is_no_failed_attempt` |
| When another cluster's node took a dead node's address, Python clients failed every call. | That node checked the token before the cluster uid, and a denial is permanent. | It answers UNAVAILABLE if the call names another uid. A Python client that has no uid yet tries each endpoint. | `GrpcServerTest`, `test_new_client_skips_endpoints_that_reject_its_token` |
| A rolling restart left most Python clients on one node. | They never returned to a node. | A client probes its first choice with reads, and returns after five successes. That count doubles while the node flaps. | `test_python_failback.py` |
| The Java SDK refused a host name with an underscore. | `java.net.URI` rejects it, and gRPC's resolver uses that class. | The SDK resolves such a name itself. With TLS it names the cause instead. | `test_java_host_names.py` |

**Limit.** A proxy that also ends the old connection after a grace period still ended its leases; see [the later fix](lease-ends-after-goaway.md).
