# After a sweep, `explain` named no cause

**Found by** an independent tester (a model).

**Symptom.** A minute after an input fact was deleted, redefined or invalidated, `explain` listed no cause for its STALE dependent.

**Cause.** A sweep replaces the tombstone by a stale mark on each dependent, and the mark named no key. A deleted evidence record can be told from its missing row, but most facts have no row at all.

**Fix.** The sweep stores the first such key and its version in the record's annotations. Further swept causes of the same commit are not kept, because a sweep is the remedy for a memory shortage and must add little.

**Cost.** About 20 bytes for each fact that is still stale at a sweep, and one more log write if it was already withdrawn. An indirect input is named by its hash.

**Test.** `InspectionTest.explainNamesADeletedInputAfterASweep`, also with the input in a segment.
