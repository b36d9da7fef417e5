# A response above the node's whole budget was refused as overload

**Found by** an independent tester (a model).

**Symptom.** On an idle node with a heap of 512 MiB, Python's `lookup_all` of 80 MB was retried until its timeout.

**Cause.** The SDK halves a batch after INVALID_ARGUMENT, but the budget, which is below the message limit on such a heap, answered OVERLOADED.

**Fix.** A response that exceeds the budget by itself gets INVALID_ARGUMENT.

**Cost.** None.

**Test.** `ResponseBudgetTest`.
