# A wait omitted the evicted readers of a FAILED input whose retry had succeeded

**Found by** a developer (a model), by reading the code. A scenario test confirmed it. It was not shown on real nodes.

**Symptom.** New facts failed through an input with over 256 keys, and their tasks were evicted. The input's retry committed. A wait then succeeded while the readers were STALE.

**Cause.** [An earlier fix](wait-ends-before-evicted-readers.md) checked for a commit of a blocked input only. A retry also ends a failure without a revision.

**Fix.** An eviction logs the input from which the task has inherited its failure. A wait checks that input too, unless it counts the reader as a FAILED dependent, and so cannot succeed.

**Cost.** 9 bytes in such a record. If the reader's leader has no replica of the input, the wait goes on while the input fails.

**Test.** `StatusRowWaitTest.waitCoversReleasedReadersOfAFailedInputWhoseRetrySucceeds`.
