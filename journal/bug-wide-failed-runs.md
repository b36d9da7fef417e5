# Results that the memory guard refused ran the node out of memory

**Found by** an independent reviewer (a model) of the fix of N54. Of 14,000 facts that each read 2,000 records, about 4,300 committed, and the node died after 1,600 more had become FAILED.

**Cause.** A failed task kept its inputs as hints, in a closure and in the index. That took more than the refused commit, and passed no admission.

**Fix.** A run with over 16 inputs that fails for lack of memory keeps none of them, and waits treat its reads as unknown. The inputs of a run that throws are admitted like a result.

**Cost.** Such a fact is retried only by its backoff, within 30 s, and reads its inputs again without hints.

**Left.** A parked or superseded task keeps its inputs without admission: `parkedRunKeepsNoInputs` is expected to fail. Failing such a task would also fail
repairs that add nothing, since a wide repair is often parked.

**Test.** `WideRunMemoryTest.failedRunKeepsNoInputs`.
