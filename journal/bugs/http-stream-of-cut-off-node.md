# The notice stream of a node that was cut off stayed open without notices

**Found by** an independent tester (a model).

**Symptom.** The server-sent events of such a node had a heartbeat every second and no notice, so their reader never moved to another node.

**Cause.** The stream is a consumer of the Java SDK inside the node, which retries for ever. The heartbeat showed only that the node was running.

**Fix.** Each heartbeat starts a read that needs a barrier. After six without an answer, the stream ends with `UNAVAILABLE`. A read that is refused
for overload does not count. Readiness was rejected as the signal: a node that is demoted, or still copies a shard, is unready and relays notices well.

The SDKs and the TypeScript subscriber have a gRPC stream to every node, so they need no such rule. That subscriber had a related fault: it sent no probe,
and so stayed on a half-open connection for ever. It now uses gRPC's keepalive.

**Cost.** One read a second for each stream. A stream ends in an outage of the whole cluster too, and if only the node's peer links are cut.
A node that reaches a majority, but the client port of a shard's leader by no route, has [a rule of its own](http-stream-without-leader.md).

**Tests.** `HttpNoticeFailoverTest`, and "a stream on a half-open connection is replaced" in `examples/typescript/src/subscriber.test.ts`.
