# An HTTP notice stream stayed open without the notices of one leader

**Found by** a developer (a model), as the remaining case of [the stream of a node that is cut off](http-stream-of-cut-off-node.md), and confirmed on real nodes.

**Symptom.** A proxy closed or silenced one node's client port, and its peer port kept working. The streams of other nodes had heartbeats, but nothing from that node's shards.

**Cause.** The stream's consumer retries for ever, and the heartbeat checked only for a majority.

**Fix.** Each heartbeat compares the leaders in the node's topology with the nodes that have responded on an open stream of the consumer. After ten in a row with a missing leader,
the stream ends with `UNAVAILABLE`. The consumer's own topology was rejected as the source: it is empty if the node's own client port is the unreachable one.

A relayed gRPC stream has no such fault. It ended with `UNAVAILABLE` at once behind the closed port, and after 10.7 s behind the silent one.

**Cost.** While no node reaches that port, every stream ends after about 11 s, and delivers the other shards until then. `NoticeConsumer` has the new method `getConnectedNodeIds`.

**Test.** `HttpNoticeFailoverTest.streamEndsWhenNoRouteReachesTheClientPortOfAShardLeader`.
