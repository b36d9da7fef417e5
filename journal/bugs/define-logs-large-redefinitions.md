# A define logged all pending redefinitions of large facts at once

**Found by** an independent tester (a model), on a real node with 512 MiB of heap.

**Symptom.** One write redefined 220 facts of 1 MB, or 2,400 of 100 kB. A define of the same keys followed, and the node exited with `OutOfMemoryError`.

**Cause.** A define first logs each key's pending redefinition, which copies the whole record.

**Fix.** While the log is full, a define of an existing fact compares with the root log's definition, and logs nothing. The tester's script then passed with both sizes.
Its two other triggers, a lookup and a function version in the same write, pass since [an earlier fix](new-leader-redefines-large-facts.md).

**Test.** `HeapBudgetTest.defineOfRedefinedLargeFactsFitsTheLogAndSeesTheNewDefinitions`.
