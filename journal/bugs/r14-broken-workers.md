# R14: broken workers delayed a chain for minutes

**Found by** the project's own fault runs, and reproduced by an independent tester (a model): with 60 broken workers and a healthy one, none of 10 facts was VALID after 90 s.

**Cause.** A retry went to the next worker in turn, and each failure doubled the fact's delay, up to 30 s. After a crash, all retries went to the oldest worker.

**Fix.** A retry prefers a worker with fewer than three failures in a row. The delay grows only when the fact has had as many attempts as there are workers. A retry after a crash starts at a random worker, and a lease that never started is no
loss ([N93](n93-queue-time.md)). The chain now commits in 2 s.

Simulation seeds with more workers showed three more causes. Retries went to the half-open streams of workers that had reconnected: a
newer stream with the same `worker_id` now replaces them, and a silent stream is not healthy. The only working worker stayed ejected because
failing facts used up its probes: ejection is now ignored while no worker is healthy. A queued task's entries doubled with each change of
its workers: it now moves once.

**Failed attempt.** The failures of a fact in backoff at first did not count against a worker. Two broken workers could then stay "healthy", and take that fact's retries for ever.

**Cost.** A fact that really fails runs up to once on each worker before it backs off. That ends when no worker is healthy and a shard has more than 16 failed facts of the function.

**Not changed.** A fact that crashes its worker still costs that worker's other leases and its restart time: see [crashes under churn](r14-crashes-under-churn.md).

**Tests.** `FaultyWorkerTest.chainIsRepairedByOneHealthyWorkerAmongManyBrokenOnes`, `ejectedWorkerGetsRetriesWhenAllOthersFail` and `factThatFailsOnEveryWorkerBacksOff`; `WorkerLossTest`; `WorkerGroupTest`.
