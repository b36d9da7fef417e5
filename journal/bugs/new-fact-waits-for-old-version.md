# A new fact waited for a busy worker of a replaced version

**Symptom.** After `set-version`, a fact that had never run stayed QUEUED while workers of the new version were idle. One simulation seed in 35,000 found it.

**Cause.** Since rollouts, a task names a version of its function. The search for dependents updates that, but the index has no fact that has never run.
Such a task was updated only when it started, and it did not start while the old version had a worker without room.

**Fix.** The scheduler updates the task's version before it skips the task's group of workers. Test: `RolloutTest.newFactsDoNotWaitForABusyWorkerOfTheirOldVersion`.

**Second fix.** Such a task was not reached while one that still needed the busy workers was ahead of it in their queue. A change of all buckets now gives the queued tasks of the
replaced version their new one, and 4,096 status rows at each tick. Test: `RolloutTest.newFactsDoNotWaitBehindATaskThatNeedsTheirOldWorker`.

**Third fix (K54).** A step of a rollout gave a queued task its new version, but left its entry in the old workers' queue, and the rollout waited for it. Every change of a queued task's version now queues it again,
which costs one entry. Test: `RolloutTest.movedNewFactsDoNotWaitBehindThoseThatNeedTheOldWorker`.
