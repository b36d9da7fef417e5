# N82: former dependents failed or blocked a wait

**Found by** two independent testers (models).

**Symptom.** `put --wait` exited with 7 because of a fact that had read the key long ago, and now lacked a value for another reason.

**Cause.** For a fact without a value, the reverse index was trusted, and it keeps obsolete postings.

**Fix.** [`DependencyMatcher`](n78-deployment-forgets-failed-dependents.md) checks every candidate.

**Cost.** A wait reads the records of up to 1,024 unfinished candidates in each pass.

**Test.** `WaitCoverageTest.formerDependentsNeitherFailNorBlockAWait`.
