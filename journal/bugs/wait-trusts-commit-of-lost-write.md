# After a recovery, a wait ended while a dependent's last commit had a lost value

**Found by** reading, and confirmed in the simulation.

**Symptom.** A recovery lost a write, and a client put the value that the record had kept. Its wait was done at once, although the dependent was STALE and its last notice had the lost value.

**Cause.** That put keeps the record's version. A commit counted as a repair if it had read that version or a higher one, and the lost write's version was higher.

**Fix.** A commit from before the recovery epoch counts as unrepaired if it has read a written key, at any version.

**Cost.** Such a wait also covers the recomputation that the epoch has caused, for its own dependents.

**Test.** `RecoveryEpochTest.waitForARepeatedValueCoversACommitFromBeforeTheRecovery`.
