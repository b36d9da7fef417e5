# FAILED and blocked facts filled the task limit, and stopped repairs, waits and sweeps

**Found by** an independent tester (a model), with real processes. It was a regression from [the limit itself](stale-facts-fill-heap.md).

**Symptom.** With 140,000 facts that had failed or had no worker, on a heap of 128 MiB, every wait timed out. Further facts of their function were never repaired or withdrawn.

**Cause.** Such tasks never end, so they never made room. The finder counted as scanning while any stale fact had no task, and waits, sweeps and handovers waited for the end of that scan.

**Fix.**
- At the limit, a new task evicts one that is FAILED or blocked. A change, a lookup, a new worker or a pass every 30 s brings that fact back.
- The record of an evicted fact without a value gets the keys of its runs, and the leader's random id. That leader then knows that no unlogged run exists.
- While facts lack a task, a wait and a sweep read the whole table. A wait pauses its scan at 1,024 stale dependents, so its memory is bounded. Handovers wait only for the index.

**Failed attempt.** A task that a blocked reader waits for cannot be evicted. With a limit of 16 tasks, seed 250 of the simulation stalled on a shard that had only such tasks. Asking the node's other
leaders to evict did not help, because the readers were on other nodes. Such a shard now always has room for a few active tasks, unless it is full of cycles or crashing facts.

**What remains.** Only a task has a failure message, so an evicted fact is STALE until it runs again. Waits were [fixed later](waits-for-evicted-facts.md).

**Cost.** Past the limit, a wait costs a scan of the table, and a shard runs one at a time. An evicted fact starts its backoff again. A record's annotations have one more field.

**Tests.** `TaskWindowTest`, and in `HeapBudgetTest`: `factIsRepairedWhileFailedFactsOfItsFunctionFillTheWindow`, `unrelatedWaitEndsWhileFactsWithoutAWorkerExceedTheWindow` and `staleFactsBeyondTheWindowGetTheirTasksLaterAndNoSweepMissesThem`.
