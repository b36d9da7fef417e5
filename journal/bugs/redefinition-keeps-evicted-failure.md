# A wait counted a redefined fact as FAILED

**Found by** an independent tester (a model), by reading the code. A scenario test confirmed it.

**Symptom.** A put failed more facts than the task limit holds. They were redefined, and had not run again. A wait for the put still counted the evicted ones as FAILED.

**Cause.** A redefinition emptied the keys of the failed run, but kept the revision of its failure. No key could then end that failure.

**Fix.** It clears the revision too.

**Cost.** None.

**Test.** `StatusRowWaitTest.redefinedFactsDoNotKeepTheFailuresOfTheirReleasedTasks`.
