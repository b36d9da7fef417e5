# Cycles far below the task limit stopped other repairs

**Found by** an independent tester (a model), with real processes. It was a regression from [the weight of failed tasks](failed-tasks-exhaust-heap.md).

**Symptom.** With 60,000 facts in cycles and a limit of 262,144 tasks, healthy facts were repaired at 10 a second.

**Cause.** A cycle's tasks cannot be evicted, and each counted as six. The rule that leaves room for a few active tasks beside them used that weight too.

**Fix.** That rule counts tasks without their weight again.

**Cost.** Cycles can take more of the heap than other failures.

**Test.** `TaskWindowTest.cyclesWithinTheWindowDoNotStopOtherRepairs`.
