# A stall behind a guard was blamed on the workers

**Found by** an independent tester (a model).

**Symptom.** The manual's guarded import left its guard after a refused file. The alert then had the cause `NO_LEASES`, and the status said that no worker had a free slot.

**Cause.** The example set the guard before the file was checked, and `StallCause` did not know of guards.

**Fix.** The example starts with a dry run. While a guard exists, a stall without another cause has the cause `INPUT_GUARDED`.

**Cost.** An unrelated guard gets the blame for a stall that would have been `NO_LEASES`. A count of guarded facts would be exact, but needs a new field in the status.

**Test.** `ProgressProblemsTest.stallUnderAGuardDoesNotBlameTheWorkers`.
