# Replication exhausted a small, full heap

**Found by** a developer (a model), on three real nodes whose heaps of 512 MiB were filled with values of 20 KB until a define was refused. `snapshot-log-bytes` was 1,000,000.

**Symptom.** A killed node returned during a storm. In two of six returns, another node exited with `OutOfMemoryError`. A later run lost a node in the storm before the return.

**Cause.** Three heap dumps had 400 to 444 MiB of live objects:

| Objects | MiB |
| --- | --- |
| Records | 323 to 327 |
| Unanswered append requests | 4 without a catch-up, and 28 to 41 with one |
| Cached log entries | 23 to 25 |
| Buffers of open entries | 2 to 6 |

An entry ended at 1 MiB, and so did a request, whatever the heap. SOFAJRaft checks both of its limits before it adds, so a group had up to nine requests of up to 2 MiB for each follower.
ZGC also failed with 400 MiB live. It allocates arrays above 256 KiB in pages of up to 16 MiB, which probably explains that.

**Fix.** On a heap below 2 GiB, a shard's entries and all append requests end at 96 KiB (`BatchLimit`). The number of requests, and larger heaps, are unchanged.

**Rejected by reasoning.** Fewer requests: SOFAJRaft's lowest working limit still allows two, and it then restarts the pipeline whenever two responses are reordered.
Smaller requests alone: each has at least one entry.

**Result.** Without the fix, three further runs each lost a node by the first return. With it, three runs of five returns each lost none, with 297 to 320 MiB of tables.

**Tests.** `LaggingMemberTest.requestsOfACatchUpAreSmallerOnASmallHeap` and `HeapBudgetTest.largeResultsShareALogEntryOnlyOnALargeHeap`. They check the sizes, and do not reproduce the exit.

**Cost.** On such a heap, a group sends a follower about 1 MiB in each round trip instead of 9 MiB or more, so a catch-up over a long link is slower.

**Left.** An independent tester (a model) found two bugs after the fix.

- With values of 1 MiB, a catch-up still exhausted 512 MiB in two of two runs, because a request has at least one record.
  `FollowerBatcherTest.unansweredRequestsOfANodeFitASixteenthOfASmallHeap` is expected to fail. It checks the limit, and does not reproduce the exit.
- The fix costs availability. In storms of 20 KB values, 2 of 360 keys of lookups were refused at a round trip of 150 ms, and 60 of 332 at 600 ms. Without the fix, none was.
  Lowering a shard's uncommitted entries from 32 to 3 MiB did not cure it: 36 of 368 were still refused at 600 ms. The fix stays, because an exit of the node is worse.
