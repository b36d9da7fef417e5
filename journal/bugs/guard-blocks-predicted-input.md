# A guard blocked facts that did not read its prefix, and held writes

**Found by** an independent tester (a model).

**Symptom.** A fact that was switched or redefined to read other evidence, or that had only a hint under the prefix, stayed `INPUT_GUARDED`.
Writes of a rate were held for up to 5 s, although all its readers waited for guarded facts.

**Cause.** `TaskStarter` took every guarded prediction for a required input. `InputDescriber` described a guarded status row as a running repair.

**Fix.** A task is guarded if its current run has requested the record, or if nothing else that its commit read has changed. Otherwise the function runs without that input.
Its readers see it as blocked. After changes of their closures, a shard queues its guarded facts again once those changes have paused for 1.5 s, or else after a minute.

Always running the function first is simpler, but a guarded import would then cost a run and a logged outcome for each dependent.

The first fix queued a guarded fact at each change. A tester (a model) found that a feed then ran 5,000 guarded readers without end, and that each of its writes was held for 1 s.

**Cost.** Under a guard, a fact whose other inputs have changed runs once at each recheck. Two later fixes cover [a switch beside a feed](feed-delays-guarded-fact.md) and [readers that run before they wait](blocked-readers-hold-writes.md).

**Tests.** `GuardTest.guardBlocksOnlyTheFactsThatReadItsPrefix`, `feedDoesNotRunGuardedFactsAgain` and `writesAreNotHeldForTheReadersOfAGuardedFact`.
