# N94: a backlog of notices kept ending its own stream

**Found by** an independent tester (a model): 64 shards on one node, a link of 8 MB/s, and 947 of 3,500 notices after 90 s.

**Cause.** Each shard had a window of 4 MiB, and their sum exceeded the stream's limit, as in [N92](n92-stream-overflow.md).

**Fix.** A feed sends a matching notice only while its stream has room. The wait counts toward the consumer's timeout of 30 s, or a shard
that never got room would never move to another consumer. All notices now arrive in 29 s, the time that the link needs.

**Cost.** A paused feed is tried every 10 ms.

**Tests.** `StreamPacingTest.noticeWaitsForRoom` and `shardLeavesAConsumerThatNeverHasRoom`.
