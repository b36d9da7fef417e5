# N45: an exception whose `getMessage()` threw ended its slot's thread

**Found by** an independent tester (a model), on real processes.

**Symptom.** A worker with two slots computed nothing after two such exceptions.

**Cause.** The failure was described inside the catch block, and nothing above it caught the second exception.

**Fix.** The failure message falls back to the class names. Any other error on a slot's thread stops the worker with that error.

**Cost.** None.

**Tests.** `WorkerTest.exceptionThatCannotBeDescribedFailsOnlyItsFact`.
