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

**Later.** An independent tester (a model) found that [values of 1 MiB](catch-up-of-large-values-exhausts-heap.md) still exhausted the heap, and that this fix [got lookups refused](small-batches-delay-lookups.md).
