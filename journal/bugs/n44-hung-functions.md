# N44: functions that ignored the interrupt kept their slots

**Found by** an independent tester (a model), on real processes.

**Symptom.** After five such functions, a worker with 4 slots computed nothing.

**Cause.** The pool replaced at most as many threads as it had slots, and never a second run of one key.

**Fix.** Every hung run loses its slot to a new thread. If hung runs outnumber the slots by more than 256, or a thread cannot start, the
worker stops with an error.

**Cost.** A worker that leaks threads now ends, and its supervisor must restart it.

**Tests.** `WorkerTest.everyHungFunctionLosesItsSlotUntilTheWorkerFails`, and `conformance/test_python_worker.py` for the same limit in Python.
