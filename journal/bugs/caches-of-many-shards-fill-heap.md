# With many shards, caches exhausted the heap

**Found by** an independent tester (a model), with real processes.

**Symptom.** Three nodes with 128 shards and heaps of 512 MiB repaired 20,000 facts of 1 KB in a loop. A node ran out of memory after 20 to 39 rounds.

**Cause.** Each Raft group cached its last 4 MiB of entries. Other limits were also fixed for each shard: buffered and decoded notices, copies of input facts, failure messages,
the causes of ended leases, and the history of forwarded defines.

**Fix.** Each of these is now a share of a part of the heap, with its former size as the maximum.

**Cost.** With less than 64 MiB of heap for each replica, the caches are smaller, so a lagging follower is served from the disk sooner. A leader then also recognizes a delayed copy of a define
without a base revision among fewer calls: at least 1,024, instead of 65,536.

**Left.** A replica always keeps its last entry, and 512 KiB of direct memory for writes. Each shard keeps the keys of a followed write for 30 s, which no budget counts.

**Tests.** `EntryCacheTest`, `HeapBudgetsTest` and `FileNoticeLogTest.logsOfANodeShareOneBufferLimit`.
