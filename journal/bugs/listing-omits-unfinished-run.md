# After an election, `dependents` omits a fact whose run was unfinished (open)

**Found by** an independent tester (a model): one listing omitted a STALE fact 1.1 s after a node's disk was wiped. The record does not show whether that fact had a value, in which case the listing was right.

**Cause.** The simulation reproduces an omission. Only the leader knows what an unfinished run has read. A new leader marks the fact as UNLOGGED, which a wait covers and a listing omits until the fact runs again.

**Considered and not built.** Treating such a fact as unknown would make every listing `UNAVAILABLE` after an election, until all facts without a value have run; see [the opposite bug](false-dependents-after-election.md).
Logging each run's reads would add a log write to every first run.

**Test.** `ListingCompletenessTest.factWithAnUnfinishedRunStaysADependentAfterAnElection` is expected to fail.
