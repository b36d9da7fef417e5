# K8: a running client missed a rollback of first definitions

**Found by** a developer (a model), as a limit of the [first fix](rolled-back-cluster.md). `RolledBackClusterTest` showed it on a real process.

**Symptom.** A client defined a fact, every disk was replaced by an earlier copy, and the client got NOT_FOUND with no error.

**Cause.** A client's position covers the root log. First definitions and commits are only in the shards' logs.

**Fix.** `ShardWriteMarker` logs a revision without changes. A define is acknowledged only after one that was appended after its commit, and the response carries that position.
Concurrent defines on a node share it. A node also logs one if none has followed its leaders' commits for 500 ms.

| Option | Verdict |
| --- | --- |
| A position for each shard | Up to 1,024 entries in each header, term ids in the shards' logs, a check at every leader, and new SDKs. |
| The root leader logs a revision each second in which a shard has grown | It misses a definition that is rolled back at once, as in the test. |
| **A revision before each acknowledgement, and soon after commits** | Chosen. It needs no new message, and protects the SDKs of 0.6.0. |

The first version used an empty write, which waits for the root leader's whole backlog. The write now has a condition, so it gets a fair share.

**Cost.** A define takes one or two more commits of the root log, and has an unknown outcome if that has no leader for the timeout of a write. While facts commit and nobody writes, the root log grows by about two entries a second.
Three nodes and a client on four cores of a busy machine, in two alternating runs with and without the revision:

| | Without | With |
| --- | --- | --- |
| One define: median; p99 | 5.9 and 6.8 ms; 13 and 18 ms | 7.8 and 8.6 ms; 17 and 20 ms |
| 300,000 definitions | 1.96 and 2.11 s | 2.13 and 1.99 s |

**What remains.** A commit from the last second before the copies' end goes unnoticed. It is computed again from the same evidence, but may get another version.
`ShardWriteMarkerTest.positionRevealsARollbackOfTheLastCommit` is expected to fail, and [the options](../undetected-recoveries.md#k8-the-commits-of-the-last-second) are recorded.

**Tests.** `RolledBackClusterTest.runningClientIsRefusedAfterARollbackOfAFirstDefinition`, which was an expected failure, and `ShardWriteMarkerTest`.
Two tests defined a fact while they blocked or delayed the root log. They now do so without waiting for the response.
