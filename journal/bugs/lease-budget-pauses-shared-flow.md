# A function at its lease budget delays other functions that the same write made stale

**Found by** an independent tester (a model), with real processes. It was a regression from 0.4.0, which has no lease budget.

**Symptom.** One write made 40 reports of 1 MB and 200 small quotes stale. The reports, which had taken a few milliseconds, now took 60 s. With a 512 MiB heap and 3 shards, 51 to 78 quotes
were not repaired after 30 s, although 40 worker slots were idle. Release 0.4.0 repaired them in 0.2 s.

**Cause.** `Scheduler.runStep` paused the flow of a task whose function is at its lease budget. `Task.getFlowId` gives one flow for each changed key to all functions with a mean
below 100 ms. The tasks behind a report in that flow waited until a report's lease ended.

**Fix.** Such a task moves to a flow of its own function, and only that flow is paused.

**Option not taken.** A flow for every function would give a write with ten functions ten shares of the slots, and would no longer start inputs before their dependents.

**Cost.** While a function is at its budget, its write has one more share, as it has with a slow function. Each task moves once.

**Test.** `HeapBudgetTest.functionAtItsLimitOfLeasesDelaysNoOtherFunctionOfTheSameWrite`.
