# Open: concurrent explains log all pending redefinitions of large facts

**Found by** an independent tester (a model), on a real node with 512 MiB of heap.

**Symptom.** One write redefined 220 facts of 1 MB, and 220 concurrent explains followed. The node exited with `OutOfMemoryError` in 2 of 2 runs.

**Cause.** Like [a define before its fix](define-logs-large-redefinitions.md), each explain logs its fact's whole record, even if the log is full.

**Fix.** None was tried, because it was found in the release's final check. An explain could wait until the log has room.

**Test.** The expected failure `HeapBudgetTest.explainOfRedefinedLargeFactsAddsNothingToAFullLog`.
