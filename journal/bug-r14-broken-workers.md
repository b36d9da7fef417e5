# R14: broken workers delayed a chain for minutes

**Found by** the project's own fault runs, and reproduced by an independent tester (a model): with 60 broken workers and a healthy one, none of 10 facts was VALID after 90 s.

**Cause.** A retry went to the next worker in turn, and each failure doubled the fact's delay, up to 30 s. After a crash, all retries went to the oldest worker.

**Fix.** A retry prefers a worker with fewer than three failures in a row. The delay grows only when no such worker is left, or when the
fact has had as many attempts as there are workers. A retry after a crash starts at a random worker, and a lease that never started is no
loss ([N93](bug-n93-queue-time.md)). The chain now commits in 2 s.

**Cost.** A fact that really fails runs up to once on each worker before it backs off. In a storm of failures all workers soon count as failing, which ends that.

**Not changed.** A fact that crashes its worker still costs that worker's other leases and its restart time.

**Tests.** `FaultyWorkerTest.chainIsRepairedByOneHealthyWorkerAmongManyBrokenOnes` and `factThatFailsOnEveryWorkerBacksOff`.
