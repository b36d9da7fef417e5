# A summary of dependents counted uncertain facts without a mark

**Found by** an independent tester (a model), with real processes.

**Symptom.** `factd dependents rate/JPY --summary` counted 200 FAILED baskets that had never read that rate. Only the listing of single facts said `(dependence unknown)`.

**Cause.** `FactGroup` had no such field, so certain and uncertain dependents shared a group.

**Fix.** The field is part of a group's key, and the command prints the mark.

**Cost.** `FactGroup` has the new field `is_dependence_unknown`. A 0.4.0 client still merges the two groups.

**Test.** `WaitCoverageTest.groupsSeparateTheFactsWhoseDependenceIsUnknown`.
