# N2: an overwritten delete let a compare-and-set replace an unread value

**Found by** an independent tester (a model), on real processes.

**Symptom.** Write A put one key and deleted the absent key K. Write B put K, in the same revision. A reported `is_overwritten` false,
so a condition on K with A's version held, and replaced B's value.

**Cause.** A write counted as overwritten when a later write replaced its staged row. A delete of an absent record stages none. The same
held for a repeated function version and for hold policies.

**Fix.** `OverwriteDetector` compares each change of an entry with the last change of its key, and does not look at staged rows. Of
several puts the last one still wins, even with equal values.

**Cost.** Root entries have format 3. Entries of formats 1 and 2 replay with the old rule, because their responses are in the retry history.

**Tests.** `RootStateTest.overwrittenDeleteOfAnAbsentRecordSatisfiesNoCondition` and `overwrittenFlagFollowsTheFinalRow`.
