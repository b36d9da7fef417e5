# A guard blocked facts that did not read its prefix, and held writes

**Found by** an independent tester (a model).

**Symptom.** A fact that was switched or redefined to read other evidence, or that had only a hint under the prefix, stayed `INPUT_GUARDED`.
Writes of a rate were held for up to 5 s, although all its readers waited for guarded facts.

**Cause.** `TaskStarter` took every guarded prediction for a required input. `InputDescriber` described a guarded status row as a running repair.

**Fix.** A task is guarded if its current run has requested the record, or if nothing else that its commit read has changed. Otherwise the function runs without that input.
A change of the closure queues a guarded fact again. Its readers see it as blocked.

Always running the function first is simpler, but a guarded import would then cost a run and a logged outcome for each dependent.

**Cost.** Under a guard, a fact whose other inputs change runs once for each such change, until it requests the guarded record.

**Tests.** `GuardTest.guardBlocksOnlyTheFactsThatReadItsPrefix` and `writesAreNotHeldForTheReadersOfAGuardedFact`.
