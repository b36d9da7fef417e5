# The readers of a failed input flooded the log

**Found by** an independent tester (a model), on three real nodes.

**Symptom.** 1,000 facts of 100 KB read one fact. A put made that fact fail, and all three nodes exited with `OutOfMemoryError`.

**Cause.** A withdrawal logs the whole record, and so do the keys of a failed run. Leases pace a fact's own failures, but all waiting readers inherited this one in a single step.

**Fix.** While the log is full, a reader inherits no new failure or undefined input, and logs no keys. It tries again after 20 ms, and a wait counts it as unfinished meanwhile. Evictions pause too.

**Cost.** Such withdrawals take as long as commits of the same records would.

**Test.** `HeapBudgetTest.readersOfAFailedInputAreWithdrawnAsTheLogHasRoom`.
