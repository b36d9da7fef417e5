# One write that made every fact stale exhausted the heap

**Found by** a developer (a model), on one node with a heap of 256 MiB. With 2 million facts and no worker, the node exited at about 800,000 stale facts. With 500,000 facts whose function threw, it
exited after about 200,000 failures.

**Cause.** `max-stale-facts` limited only defines, and every stale fact got a task. Its default also allowed 512 bytes for a task, which a failed one exceeds.

**Fix.** `TaskLimiter` creates tasks only up to one for each 1,024 bytes of the heap, and finds the other stale facts by passes over the table as repairs finish. The finder counts as
scanning meanwhile, so sweeps, waits and listings do not rely on the tasks. The default of `max-stale-facts` is the same figure.

An independent tester (a model) of this fix found that lookups still created tasks without limit, and that facts without a worker stopped all other functions. Each now has a reserve above the limit.

**Option not taken.** Reserving heap for every defined fact would refuse graphs that never go stale all at once, and would not help data that is already stored.

**Cost.** The default backlog of defines is half as large. Past the limit, the stale count is too low. Waits and sweeps also paused there, which was
[a bug of its own](blocked-facts-fill-task-limit.md). The inputs that queued repairs request always get tasks, since those repairs could not finish otherwise.

**Test.** `HeapBudgetTest.staleFactsBeyondTheWindowGetTheirTasksLaterAndNoSweepMissesThem`.
