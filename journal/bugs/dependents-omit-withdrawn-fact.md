# `dependents` omitted a withdrawn fact

**Found by** an independent tester (a model), who reviewed the fix of R6.

**Symptom.** A committed fact began to read a FAILED input with 3,000 keys. `dependents` of one of those keys did not list it, and gave no sign.

**Cause.** A listing took unknown dependence for independence if the fact had ever had a commit. Otherwise every withdrawn fact would have been listed for every key after an election.

**Fix.** A new leader [now knows the failed run](waits-blocked-after-election.md), so the exception is gone. Every fact without a value whose dependence is unknown is listed with that flag.

**Cost.** Listings can have more facts with `(dependence unknown)`.

**Test.** `WaitCoverageTest.withdrawnFactIsListedBehindANewFailedInputWithManyKeys`.
