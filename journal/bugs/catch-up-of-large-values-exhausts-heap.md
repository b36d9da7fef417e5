# A catch-up with values of 1 MiB exhausted a small heap

**Found by** an independent tester (a model), on three real nodes with 512 MiB of heap, nine shards, 260 facts of 1 MiB, and a storm every 8 s.

**Symptom.** A killed node returned, and it or another node exited with `OutOfMemoryError`.

**Causes,** from four heap dumps and the collector's log. Each fix removed its item from the dumps or reduced it, but a node exited until the last two were made.

| Cause | MiB | Fix |
| --- | --- | --- |
| Each group had nine unanswered requests for a follower, whatever their size, and copies of them in frames. | 61 | Below 2 GiB of heap, the requests with committed entries get the replica's share of 1/32 of the heap. |
| Each shard leader kept two or three buffers of twice the largest value. ZGC gave many of them a page of 4 MiB. | 24 | `ByteWriter` releases a buffer that a large value has enlarged. |
| A replica that replayed its log could queue 16 MiB for its loop. | 17 | 1.5 MiB below 2 GiB of heap. |
| ZGC puts arrays above 256 KiB in pages of 16 MiB. It failed with 334 to 380 MiB live, which is below the level of 75%. | | Such records count half again, up to five pages. |

SOFAJRaft limits only the number of requests, but asks its options for that number before each one. `ByteLimitedRaftOptions` answers from the bytes of the calling replicator.
Uncommitted entries do not count toward the share, since the shard's log limits them, and lookups [wait for them](small-batches-delay-lookups.md). The root group may always have nine requests.

**Tried.** With `-XX:-ZUseMediumPageSizeRange`, a node still exited.
**Rejected by reasoning.** One budget for all followers: a paused follower would take it from the others.

**Result.** The script passed with four returns of a node. It also passed three of three runs with a reserve of six pages, one of them with a subscription with values. In two of those, which shared six cores, the first catch-up took over 70 s.

**Tests.** `LaggingMemberTest.bytesLimitTheRequestsToALaggingFollowerOnASmallHeap`, `ByteWriterTest`, `DeliveryTest` and `MemoryMonitorTest.hugeRecordsCountWithAReserveOfFivePages`. They check the limits, and do not reproduce the exit.

**Cost.** Such a node admitted 224 values of 1 MiB, and 292 without the reserve. The reserve is at most 160 MiB on any heap. Over a long link, a shard of that node catches up by 2 MiB in a round trip instead of 9.
On one machine, with 128 facts, three catch-ups took 18, 16 and 11 s, and 21, 14 and 11 s before.
