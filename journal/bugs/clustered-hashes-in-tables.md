# The facts of a rollout's step collided in `LongTable`

**Found by** a design review (a model), and confirmed by an independent tester (a model).

**Symptom.** With 1.5 million facts in a shard, a rollout took 37 µs of shard CPU time for each fact, and a storm 5 µs.

**Cause.** The top bits of a hash select both its bucket and its slot. A step filled a few 1,024ths of the tables of stale facts, where linear probing is quadratic.
The [budget of a task](../task-budget.md) then showed the same for facts that arrive in the order of a scan.

**Fix.** A table of up to 300,000 hashes that detects a cluster divides itself into up to 1,024 partitions of about the cluster's width. Each grows by itself, and the empty ones share a slot. No stored format changes.

**Not chosen.** Mixing the hashes again would lose the order of tags, which the scans of stale facts need. Always using 1,024 partitions would take about 400 bytes for each hash of a small table.

**Result.** The rollout takes 9 to 12 µs against 6 to 7 µs for a storm, which still misses the tester's limit of 1.5 times. In a profile, most of the difference is the ticks, polls and wake-ups of its 16 s.

**Cost.** A table that grows past 300,000 hashes returns to 128 partitions, and tolerates clusters only as before.

**Tests.** `RolloutProbeLengthTest`, and the task budget in `DefinitionChangeBeforeRecoveryTest`. `RolloutCostTest` is expected to fail: for 1,000 facts, a rollout takes 52,012 simulated events and a storm 14,888.
