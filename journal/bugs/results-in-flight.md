# A storm of large results exhausted the heap

**Found by** a developer (a model), on three nodes with heaps of 512 MiB. They held 250 values of 1 MB. When one write made 480 slots recompute them all, a node exited.

**Cause.** A result that replaces a value of the same size passes the memory guard, and the limits on leases and on unvalidated results (1 GiB) applied to each worker. The inputs of a lease
were also limited by their size on the wire, which is a fifth of what they take on the heap.

**Fix.** `HeapBudgets` limits both for the whole node. A leader grants leases only while their inputs and expected results fit into its share. Results that are larger than expected
are refused above a second limit, which also corrects the expectation.

At first, a function at that limit stopped all functions of its workers, as an independent tester (a model) found. Now only its flow pauses.

**Cost.** Few functions with large values or thousands of inputs run at once on a small heap: with 512 MiB and 3 shards, about 7 of 1 MB for each shard. A refused result is computed again.

**Tests.** `HeapBudgetTest.leasesWithManyInputs...` and `burstOfLargeResults...`.
