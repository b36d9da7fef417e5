# review-engine-2: blocked repairs held writes for 16 s

**Found by** an independent reviewer (a model) of the [starvation fix](n86-n87-n88-r13-starvation.md), before its release. With one shard's
outbox full, or the only worker paused, every write of a rate was held for up to 16 s, where 0.4.0 held it for 1 s.

**Cause.** Such a repair stayed queued or leased, so it and its waiting dependents counted as making progress, and every write was a miss.

**Fix.** A task is *stalled* while its shard's outbox is full, its worker is silent with an overdue lease, or all its workers are. A stalled task has no
misses and no protection, and its leader reports it as blocked, which ends those of its dependents.

**Cost.** Dependents of a stalled input run without waiting for it, and are parked if they still read it. A function that hangs on a live worker cannot be
told from a slow one, so it still holds its closure for 50 s, until it is `TOO_SLOW`.

**Tests.** `StarvationTest.dependentsOfAShardWithAFullOutboxHoldNoWriteForLong` and `pausedWorkerHoldsNoWriteForLong`.

## A function that blocks heartbeats

**Found by** an independent tester (a model) of this fix. A Python function that held the GIL for 2 s had no commit in 80 s of churn.

**Cause.** Its worker was silent in every run, which cleared the task's misses.

**Fix.** A worker whose heartbeats are not independent counts as stalled only after twice the longest run of its functions, or when a lease expires.

**Cost.** If such a worker is really paused, it can hold writes for that long. Only the leader that has seen the long run knows it.

**Test.** `StarvationTest.factWhoseFunctionBlocksHeartbeatsCommits`.
