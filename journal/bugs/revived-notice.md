# A recovery used the versions and revisions of a deposed leader's entries twice

**Found by** the simulation's recovery phase, in 4 of 2,450 recoveries. The root group's half was found by reading, and confirmed in the simulation.

**Symptom.** After `--force-members` or `--trust-disk`, a subscriber got a notice whose version another commit had had. An evidence record had the version of a lost write,
with another value, so a compare-and-set replaced a value that it had not read. No fact was wrongly VALID: the epoch changes the version of every function.

**Cause.** The survivor was a deposed leader. The first entry of the recovery committed its uncommitted entries, with the numbers that they had.

**Fix.** A log cannot show whether its last entries were committed, so each entry now says how far its leader had applied. An epoch renumbers the rest.
In a shard, those notices, records and cursors move above the epoch, in their order (`VersionShift`). In the root group, that evidence gets the epoch as its version.

| Rejected | Why |
| --- | --- |
| Drop the notices | The same log may have been committed, and a recovery that loses nothing would then lose notices. |
| Renumber everything | A subscriber would get its whole backlog under new versions, and every evidence row would be rewritten. |
| Renumber a commit that is current | The first version did. A node that starts late can begin a shard's epoch after the root group's last one. In 1 of about 3,600 random recoveries, a lagging replica then returned the old version as VALID after the notice of the new one. |
| Renumber deletes and redefinitions in the root group | A repeated delete would remove a fact that was defined after it. |

**Cost.** A few bytes in each log entry and snapshot of format 3. An epoch reads the group's records once. If the last entries were committed after all, a subscriber gets
[a withdrawal](superseded-notice-renumbered.md) for their commits, and a compare-and-set on their evidence fails once. A retry of such a write still reports its old revision, whose version matches no record.

**Tests.** `RecoveryEpochTest.recoveryGivesNoVersionASecondNotice` and `versionOfALostWriteSatisfiesNoCondition`, and `VersionShiftTest`. Random seeds check both kinds of number.
