# A full backlog refused the definitions that it waited for

**Found by** an independent tester (a model).

**Symptom.** With more stale facts than `max-stale-facts`, each of which had to define an input, no input was ever defined. An ordinary define of a missing input was refused too.

**Cause.** Every define was checked against a count that only those defines could lower.

**Fix.** The definitions of a held lease skip the check. Facts that wait for an undefined fact do not count. Asking the input's shard whether a fact waits for each key
would be more exact, but needs a new peer message.

**Cost.** Memory admission alone bounds the facts that wait for a definition.

**Tests.** `DefinitionLimitsTest.factsInAFullBacklogDefineTheirInputs` and `undefinedInputOfAFullBacklogCanBeDefined`.
