# Readers of an undefined fact leaked their ended tasks

**Found by** an independent tester (a model), on a real node with a heap of 128 MiB.

**Symptom.** 60,000 facts read an undefined fact, and nothing else happened. The node exited with `OutOfMemoryError` after 283 s, unless somebody polled its status.

**Cause.** The leader counts such tasks in a set, which only a status request purged. Each retry of the evicted facts added their new tasks.

**Fix.** A task leaves the set when its wait ends, or its input is defined.

**Cost.** One probe for each wait.

**Test.** `MemoryLeakTest.leaderKeepsNoEndedTaskOfAReaderOfAnUndefinedFact`. The status now reports the set's size, so a leak shows as a wrong count. The former purge hid it from every request.
