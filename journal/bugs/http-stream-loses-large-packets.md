# An HTTP notice stream stayed open while its node lost large packets

**Found by** an independent tester (a model), in 1 of 16 runs with a proxy that stalled each connection at its first read above 1,400 bytes.

**Symptom.** The stream had heartbeats, but no notices of the other nodes' shards, and no error.

**Cause.** The stream's consumer changed its route every few seconds. The first bytes of each new gRPC stream arrived, so the leader counted as connected,
and [the count of ten heartbeats](http-stream-without-leader.md) started again.

**Fix.** After three streams in a row have ended without a whole batch or probe response, their node counts as connected only once one arrives.
Requiring that of every stream was rejected: the first batch can take over 10 s on a slow link. A first version required it after one stream,
and a tester (a model) showed that one reset then ended a slow HTTP stream.

**Cost.** After such streams, an idle node counts as connected about 1 s later.

**Test.** `NoticeConsumerTest.nodeWhoseStreamsEndBeforeAnyBatchIsNotConnected`.
