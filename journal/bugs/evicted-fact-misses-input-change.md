# An evicted fact without a commit was not queued when its input changed

**Found by** an independent tester (a model), with real processes.

**Symptom.** 60 facts had failed through their inputs, and unrelated stale facts had evicted their tasks. They committed 18 to 29 s after the write that corrected the inputs.

**Cause.** Only the task's wait connected such a fact with the keys of its input, so only the periodic pass found it.

**Fix.** The keys that an eviction logs get postings in the reverse index, unless the fact's commit has them. In the tester's script, the facts now commit after 0.2 s.

**Cost.** 8 bytes for each such key. A fact whose keys are unknown still waits for the pass.

**Test.** `TaskWindowTest.releasedFactIsQueuedWhenAKeyOfItsFailedInputChanges`.
