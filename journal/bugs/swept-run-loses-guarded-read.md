# A listing omitted a fact whose swept run had requested a guarded key

**Found by** the simulation, with a new seed.

**Symptom.** `dependents` omitted a fact without a commit, although its run had requested the key and was refused under a guard.

**Cause.** A sweep had marked the lease as superseded, so the refused run recorded no reads. Under a guard, no further run followed.

**Fix.** Such a run records its reads like one whose definitions are refused.

**Cost.** The postings of those reads, until the fact commits.

**Test.** `GuardTest.factDependsOnAGuardedRecordThatItsRunRequestedAfterASweep`, which fails without the fix.
