# A sweep of large facts exhausted the heap of every node

**Found by** a developer (a model), by reading `Sweeper`, and reproduced on three real nodes with 512 MiB of heap.

**Symptom.** 2,700 facts with values of 100 KB read one key, and no worker ran. The key was deleted. At the next sweep, all three nodes exited with `OutOfMemoryError`, in two of two runs.

**Cause.** A mark logs the whole record. One step marked up to 1,024 facts in each shard, whatever their size.

**Fix.** A step also ends once its records have the size of the shard's limit of unapplied entries. It counts only its own bytes, so a log that other writes keep full does not slow the sweep.
The same script then passed.

**Test.** `HeapBudgetTest.sweepMarksLargeFactsInStepsThatFitTheLog`.

**Cost.** A sweep of large facts waits for one commit after each 2 to 32 MiB.
