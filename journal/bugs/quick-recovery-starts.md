# Quick starts with a recovery flag put the epoch ahead of the clock

**Found by** a model that read the code. A scripted simulation then showed it.

**Symptom.** After 20 starts with `--force-members` in 4 s, the epoch was ahead of the clock. A restore takes its base version from the clock, so one in that time would repeat versions.

**Cause.** Each start stored a term at least a second above the stored one, whatever the clock showed.

**Fix.** A replica with a recovery flag starts only when the clock has reached its term. As with [repeated commands](repeated-trust-disks.md), a clock that is over a minute behind counts as wrong, and causes no wait.

**Rejected.** A smaller step. Two epochs must differ by over 0.1 s, so it would only raise the rate of starts that is needed.

**Cost.** Up to 1 s at a start that follows another recovery within a second, or up to a minute if the clock has gone back.

**Test.** `OperatorRequestTest.quickStartsWithARecoveryFlagPutNoEpochAheadOfTheClock`.
