# A Java worker stopped computing after aborted runs

**Found by** an independent tester (a model).

**Symptom.** A worker stopped committing leases that needed a rerun. Its function caught `LeaseEndedError`, as a
`catch (Throwable)` does, and returned a fallback value of 1 KiB or more.

**Cause.** All runs of a lease shared one result builder, so the value of a run that a deferred read had aborted stayed in
the task. `ResultBudget` counted it, counted the rerun's value too, and released only the latter. Near 16 MiB of leaked
bytes, the slot blocked after each aborted run.

**Fix.** Each run builds its own result, and the task gets it only if the run was not aborted. The Python worker has no
such budget.

**Cost.** None.

**Test.** `WorkerTest.valueOfAnAbortedRunDoesNotCountTowardTheResultBudget`.
