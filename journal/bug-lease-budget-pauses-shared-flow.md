# A function at its lease budget delays other functions that the same write made stale

**Found by** an independent tester (a model), with real processes. **It is open**, and a regression from 0.4.0, which has no lease budget.

**Symptom.** One write made 40 reports of 1 MB and 200 small quotes stale. The reports, which had taken a few milliseconds, now took 60 s. With a 512 MiB heap and 3 shards, 51 to 78 quotes
were not repaired after 30 s, although 40 worker slots were idle. Release 0.4.0 repaired them in 0.2 s.

**Cause.** `Scheduler.runStep` pauses the flow of a task whose function is at its lease budget. `Task.getFlowId` gives one flow for each changed key to all functions with a mean
below 100 ms. The tasks behind a report in that flow wait until a report's lease ends.

**Remedy.** Raise the heap.

**Test.** `HeapBudgetTest.functionAtItsLimitOfLeasesDelaysNoOtherFunctionOfTheSameWrite` is expected to fail. Its assertion holds if each function has its own flow. That change is not made,
because its effect on the fairness between writes is untested.
