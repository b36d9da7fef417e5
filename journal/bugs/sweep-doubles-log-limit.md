# A sweep put twice the log's limit in flight

**Symptom.** With a small heap, a sweep beside a redefinition of large facts had up to 41 unapplied entries of 100 KB, against a limit of 21.

**Cause.** Each step of `Sweeper.markFacts` counted only its own bytes. The tests passed because their sweep happened to start later. Slow ticks of idle leaders made it start with the redefinition.

**Fix.** A step ends when the log is full.

**Tests.** `HeapBudgetTest.largeFactsAreRedefinedInStepsThatFitTheLog` and `defineOfRedefinedLargeFactsFitsTheLogAndSeesTheNewDefinitions`.
