# The balancer moved a busy shard without end

**Found by** an independent tester (a model), on real processes. No release had it.

**Symptom.** On three equally loaded machines, a busy shard changed its leader every 5 to 20 s. Facts with a run of 40 s stayed STALE, and their voided runs filled the worker's slots.

**Causes.** Only a busy node can measure the CPU time that it loses, so the leader always seemed the slowest. Nothing slowed repeated moves, and no move considered the runs that it voided.

**Fix.**

- A move for balance waits while a lease is older than 3 s. That ends after ten minutes of leadership, twice the longest run, so a shard that always has such a run can still move.
- From its second unloading on, a shard stays for 15 s, and four times as long after each further one, up to 16 minutes (`MoveBackoff`). Two minutes without a move after that wait reset it.

**Not taken.** An idle node could report the share of other processes as its loss. That counts harmless neighbors, and would keep shards on slow nodes.

**Cost.** A shard with long runs, or one that has moved often, stays longer on a slow node. The handover of a degraded node waits for neither. The effect on storms at full size was not measured.

**Tests.** `LeaderBalanceTest.shardThatMakesEachLeaderSeemSlowStopsMoving` and `moveWaitsForALongRun`.
