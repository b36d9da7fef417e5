# N79: waits missed a fact that was parked on an undefined input

**Found by** an independent tester (a model).

**Symptom.** A redefinition created the input. Its wait was done, and `dependents` was empty, while the parked fact was STALE.

**Cause.** An attempt's closure has only the inputs that the run received. A first run that was in flight, or rejected as superseded, was not recorded
either.

**Fix.** [`RunHistory`](n78-deployment-forgets-failed-dependents.md) also has the inputs that a run asked for, and the reads of every lease that
ends without a commit. A blocked input passes its keys on, as a FAILED one does.

**Cost.** A BLOCKED status between shard leaders carries up to 256 key hashes.

**Test.** `WaitCoverageTest.factsThatWaitForAnUndefinedInputAreItsDependents` and `waitCoversFirstRunThatReadTheOldValue`.

**What a second tester (a model) found.** A blocked input passed on only its failed runs, and not its last commit. Of a batch read, only the first
blocked input counted, so such a fact is now UNKNOWN. `newFactDependsOnTheLastCommitOfItsBlockedInput` and `factMayDependOnEveryInputOfABatchRead`
show both.
