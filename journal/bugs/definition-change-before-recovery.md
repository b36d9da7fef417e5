# After a recovery, a fact committed its former definition

**Found by** a design review (a model), first in the simulation and then on real processes.

**Symptom.** The root log had acknowledged a redefinition or delete that the shard had not logged when all nodes were recovered. A fact that was requested
before the new leader's scan reached it ran its former definition. The scan then corrected that fact, but its dependents stayed VALID with the wrong value.

**Cause.** `TaskStarter` took `max(absentVersion, row version)` as the key's revision, and concluded from `keyRevision == absentVersion` that the key had no row.
After a recovery, `absentVersion` is the epoch, which exceeds every earlier row. The closure recorded the epoch too, so the row never made it stale.

**Fix.** The pending change is applied whenever the key has a row.

**Elsewhere.** The only other reader of `absentVersion` is `InputResolver.readEvidence`, which uses it only if there is no row. The other callers of
`applyDefinitionChange` compare the row with the record's own definition revision, which no epoch raises.

**Test.** `DefinitionChangeBeforeRecoveryTest`. All six cases fail without the fix. It needs 16,000 other rows to make the scan slow enough, far more than a random seed has.
