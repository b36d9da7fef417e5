# Waiting lookups grew the repair queue while all slots were blocked

**Found by** an independent tester (a model), by reading. It was not reproduced on real processes, where it takes hours.

**Cause.** A queued task is added again whenever its first waiter arrives or its last one leaves. Only the start of a task removes entries.

**Fix.** After four such additions for each task, and at least 65,536, the queue removes its duplicates.

**Cost.** One pass over the queue for each such batch of additions.

**Test.** `RankedQueueTest`.
