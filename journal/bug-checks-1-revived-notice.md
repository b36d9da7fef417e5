# A recovery can give a version a second notice (open)

**Found by** the simulation's recovery phase, in 4 of 2,450 recoveries.

**How it shows.** After `--force-members` or `--trust-disk`, a subscriber gets a notice whose version another commit has had, or that is older than one it has seen.
The fact's recomputation then sends a notice with a higher version. No lookup returns the revived commit as VALID.

**Cause.** The survivor was a deposed leader. The first entry of the recovery commits its uncommitted entries, with the versions that they had.

**Not fixed.** The epoch would have to drop or renumber the notices in the outbox.

**Test.** `RecoveryEpochTest.recoveryGivesNoVersionASecondNotice`, an expected failure. Random seeds excuse such notices through `History.precedesRecovery`.
