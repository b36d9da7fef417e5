# A wait missed a new fact whose first run the write had superseded

**Found by** an independent tester (a model).

**Symptom.** `factd wait` exited with 0 while the fact was STALE, also after the leader had rejected its result.

**Cause.** Neither a running lease nor a rejected result was indexed.

**Fix.** `RunHistory` has both; see [N79](n79-parked-dependent.md).

**Cost.** That of N79's run history, in the leader's memory.

**Test.** `WaitCoverageTest.waitCoversFirstRunThatReadTheOldValue`.
