# Repeated `trust-disks` commands put the epoch ahead of the clock

**Symptom.** In 6 of 40,000 seeds, a write that was retried after a restore was applied again, at a lower revision than its first answer.

**Cause.** `RecoveryEpoch.chooseTerm` puts a term at least a second above the last one. Ten commands in 2 s thus started an epoch 7 s ahead of a correct clock. A restore within that lead took its base
version from the clock, below the lost revisions, so the retry's `base_revision` did not look expired. The retry history and a chain among the replicas were both suspected, wrongly.

**Fix.** A node refuses the command with UNAVAILABLE while its term would be ahead of the clock by less than a minute. `TrustDisksTest.repeatedRequestsStartNoEpochAheadOfTheClock` covers it.

**Rejected.** A margin on the restore's base version puts that cluster ahead of the clock, so two later recoveries could choose one epoch. A wait in the simulation only hid the defect.
