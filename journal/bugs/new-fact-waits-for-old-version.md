# A new fact waited for a busy worker of a replaced version

**Symptom.** After `set-version`, a fact that had never run stayed QUEUED while workers of the new version were idle. One simulation seed in 35,000 found it.

**Cause.** Since rollouts, a task names a version of its function. The search for dependents updates that, but the index has no fact that has never run.
Such a task was updated only when it started, and it did not start while the old version had a worker without room.

**Fix.** The scheduler updates the task's version before it skips the task's group of workers. Test: `RolloutTest.newFactsDoNotWaitForABusyWorkerOfTheirOldVersion`.

**Remaining.** Such a task is not reached while one that still needs the busy workers is ahead of it in their queue.
