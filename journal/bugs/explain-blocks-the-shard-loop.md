# One `explain` of a wide fact stopped all repairs

**Found by** an independent tester (a model), with a total of a million records.

**Symptom.** The call failed after 23 s, repairs stopped for up to 27 s, and the Raft terms rose by 10.

**Cause.** One task of the shard loop merged, named, sorted and encoded the closure. The origin resent the request every second, and the leader ran every copy.

**Fix.**

- A closure of over 4,096 entries is explained on a background thread, one at a time for each node (`ClosureExplainer`). Large replies are encoded and decoded there too.
  If a new commit drops a segment meanwhile, the origin asks again. The work stops at 63 MiB, or at a share of the heap.
- A leader admits explanations, scans and listings by their cost, and runs each call once (`ReadQueue`). The copies serve as a keep-alive: a call without one for 3 s is cancelled, so a deadline needs no field.
- From feature level 1, the leader answers a copy with `is_running`, which restarts the origin's timeout for up to 60 s.

**Cost.** A lost reply of a large explanation is repeated only after 0.2 s for each MB. An explanation that would take over a quarter of the heap is refused. The same call took 7 s on four busy cores, with no election, and no gap in repairs above 0.6 s.

**Tests.** `RedundantWorkTest.slowExplainRunsOnce` and `LongTaskTest.wideTotalIsExplained`.
