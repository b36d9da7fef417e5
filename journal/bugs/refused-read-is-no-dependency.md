# Waits and listings omitted a fact whose read was refused

**Found by** an independent tester (a model).

**Symptom.** A new fact had requested a guarded record, or an input that it was not allowed to define. That key had no dependents, and a wait for its write
was done while the fact was STALE or FAILED.

**Cause.** A run's closure had only the inputs that it had received.

**Fix.** Every refusal of a read adds the requested keys to the run's `Computation`, so memory admission, the logged outcome, the index and the readers of the fact
all get them. Their entries never become stale, since an import under a guard would otherwise run the function again for each write. Only after a refused definition
do they have real versions, so that the write which creates the input ends the failure at once.

**Cost.** One closure entry for each requested key, until the fact commits. No format changes.

**Tests.** `GuardTest.factDependsOnTheGuardedRecordThatItsFirstRunRequested` and `DefineOnReadTest.readerDependsOnTheInputWhoseDefinitionWasRefused`.
