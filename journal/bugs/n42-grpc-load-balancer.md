# N42: behind a gRPC load balancer, streams through a paused node were never replaced

**Found by** an independent tester (a model), on real processes.

**Symptom.** All writes and lookups of a client failed, while a new client succeeded.

**Cause.** Streams were judged by unary probes, which took other backends.

**Fix.** All four streams have a probe (`is_probe`), which the node answers on that stream. Both SDKs send it after 1 s of silence, and
reopen the stream after 5 or 6 s more. That time doubles at each expiry. In Java, every received part of a message counts as progress, and
the timeout is four times as long while requests are still unsent. Waiting for each request's own timeout was rejected: it takes 20 s, and
does not cover workers and consumers.

**Cost.** A protocol field, and a message a second on each idle stream of a worker, consumer or Python publisher. A node of 0.4.0 does not
answer it, so upgrade the nodes first.

**Tests.** `GrpcServerTest.answersAProbeWithAnEmptyResponse`, and `test_stalled_streams_are_replaced_although_their_connection_works` in
`conformance/test_sdk_faults.py`.
