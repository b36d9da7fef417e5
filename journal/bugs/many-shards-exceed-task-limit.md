# With many shard leaders on a node, facts without a worker stop other functions

**Found by** an independent tester (a model), with real processes.

**Symptom.** On one node with a 128 MiB heap and 8 or 24 shards, a write made 200,000 facts without a worker stale. Of 100 facts of another function, none was repaired in 20 s,
although their worker was idle. A waiting lookup did not repair them either. With 1 or 3 shards, all were repaired. Release 0.4.0 runs out of memory with this many facts.

**Cause.** `TaskLimiter` gave each shard the node's limit minus the other shards' task counts of the last tick, so all shards filled the same free capacity at once.
Each then subtracted the node's whole excess from its own limit. The reserves for lookups and small functions were fractions of that reduced limit, which the shard's tasks already exceeded.

**Fix.** The node has one atomic count of tasks, which a leader updates whenever it decides on a new one. All levels are fractions of the node's limit.

**Cost.** One atomic addition for each task. A shard's guaranteed part is a sixteenth of its equal share instead of a quarter, so that the sum stays below the reserves.

**Test.** `HeapBudgetTest.factsWithoutAWorkerOnManyShardsLeaveRoomForAnotherFunction`.
