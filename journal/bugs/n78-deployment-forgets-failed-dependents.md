# N78: a deployment made waits forget facts that failed through an input

**Found by** an independent tester (a model).

**Symptom.** After any function got a new version, `dependents` omitted such a fact, and a wait was done while it was STALE.

**Cause.** Only the reverse index knew the keys that a fact had inherited from its failed input, and a function version rebuilds that index from the
stored records.

**Fix.** `RunHistory` keeps what the runs of each fact without a value have read, until the fact's task ends. `DependencyMatcher` decides from that
and from the last commit, for waits and listings alike. The index only supplies candidates, and has no inherited keys. A wait that finds the index
cleared in the middle of a pass now pauses; by reading, it had ended early.

**Cost.** One record for each fact that has had an unsuccessful run and has no value. The first pass of a wait, and the first page of `dependents`,
read all those facts.

**Test.** `WaitCoverageTest.factThatFailedThroughAnInputStaysDependentAfterAnyDeployment` and
`waitForFunctionVersionCoversFactThatFailedThroughThatFunction`.
