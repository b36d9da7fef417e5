# Waits timed out while more facts had failed than the task limit

**Found by** an independent tester (a model), with real processes.

**Symptom.** The wait for a write that failed more facts than the limit timed out. If the facts failed behind an input with over 256 keys, so did every other wait.

**Cause.** Only a task had a failure, so a wait counted each evicted fact as STALE.

**Fix.** An eviction logs a revision at which the task had failed or needed an undefined fact. A wait for that revision or an earlier one counts the fact as it would have counted the task,
unless a key of the run has changed since. If those keys are unknown, the revision must not precede the start of the wait. A wait keeps 8 bytes for each such fact.
A shortage of heap no longer keeps the run's keys, which are off-heap, from being logged.

**Failed attempt.** The first version compared only the two revisions. After a correction of the input, a wait for the bad write then ended with FAILED dependents that were being repaired.

**Cost.** A record's annotations have two more fields. While writes go on, each eviction writes the record again, so about every 30 s.

**Tests.** In `TaskWindowTest`: `waitEndsAfterMoreDependentsHaveFailedThanTheWindow`, `releasedFactsBehindAWideFailedInputDelayAnUnrelatedWaitUntilTheirRetry`, `heapShortageDoesNotMakeReleasedFactsDelayAnUnrelatedWait`,
and for the failed attempt `releasedFactsDoNotCountAsFailedAfterTheirInputIsCorrected` and `releasedFactsBehindAWideInputDoNotCountAsFailedInAWaitAfterItsCorrection`.
