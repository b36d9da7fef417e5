# A scan after many splits exhausted the heap

**Found by** an independent tester (a model), on three real nodes with 512 MiB of heap, whose one shard was split into 64.

**Symptom.** With 2,200 facts of 100 KB, two concurrent runs of `factd export definitions` made two nodes exit with `OutOfMemoryError`.

**Cause.** A scan merges a founding shard with all shards that have split from it. It requested a full page of 2 MiB from each at once, and kept 2 MiB in all.

**Fix.** The scan asks four shards first, and then doubles the number of merged shards in each step. A later request has `scan_end_cursor`, where the page so far ends, so the replies of a step have about one page.
All steps name the same shard count, so a split between them fails the call as before. The tester's script then passed.

**Rejected by reasoning.** A share of the bytes for each shard: each would still send one fact, of up to 1 MiB.

**Test.** `SplitTest.scanOfManySplitShardsRequestsFewFullPages`.

**Cost.** A new field in a peer message. A page of 64 such shards takes five calls in sequence instead of one.
With 33 such shards, an independent tester (a model) measured 3.6 s for a page instead of 1.1 s at a round trip of 300 ms, and 11.4 s at one of 1 s.
