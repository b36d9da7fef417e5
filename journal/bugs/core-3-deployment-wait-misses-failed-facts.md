# `function set-version --wait` missed the facts that had failed through that function

**Found by** an independent tester (a model).

**Symptom.** The command exited with 0 while a never-committed dependent was STALE.

**Cause.** A wait for a function looked only at commits.

**Fix.** Every wait uses [`DependencyMatcher`](n78-deployment-forgets-failed-dependents.md).

**Cost.** A wait for a function version reads the record of each unfinished repair once.

**Test.** `WaitCoverageTest.waitForFunctionVersionCoversFactThatFailedThroughThatFunction`.
