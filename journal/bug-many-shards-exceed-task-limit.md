# With many shard leaders on a node, facts without a worker stop other functions

**Found by** an independent tester (a model), with real processes. **It is open.**

**Symptom.** On one node with a 128 MiB heap and 8 or 24 shards, a write made 200,000 facts without a worker stale. Of 100 facts of another function, none was repaired in 20 s,
although their worker was idle. A waiting lookup did not repair them either. With 1 or 3 shards, all were repaired. Release 0.4.0 runs out of memory with this many facts.

**Cause**, from reading. `TaskLimiter` gives each shard the node's limit minus the other shards' task counts of the last tick, so all shards fill the same free capacity at once.
Each then subtracts the node's whole excess from its own limit. The reserves for lookups and small functions are fractions of that reduced limit, which the shard's tasks already exceed.

**Remedy.** Start the missing worker, or raise the heap.

**Test.** `HeapBudgetTest.factsWithoutAWorkerOnManyShardsLeaveRoomForAnotherFunction` is expected to fail. Its assertion holds with 3 shards in place of 24.
