# A cycle whose failure message was truncated alternated between FAILED and STALE

**Found by** reading the code (a model). A scenario test confirmed it. It was not shown on real nodes.

**Symptom.** As in [an earlier bug](cycle-alternates-for-ever.md), some facts of a cycle were STALE at any moment. This time a leader's budget for failure messages had to be full.

**Cause.** The probe's origin recognizes the failure that it has revoked by its message. Past the budget, that message returned with only its first 120 characters.

**Fix.** The origin also recognizes the truncated message.

**Cost.** Two cycles whose keys agree in their first 99 characters have the same truncated message. A former origin of one that now reads the other stays STALE instead of FAILED, until a key of its run changes.

**Test.** `CycleTest.longCycleWithATruncatedMessageStaysFailedAfterOneMemberHasRunAgain`.
