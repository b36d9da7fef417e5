# Defines after a recovery could be lost to a child that was already complete

**Found by** an independent tester (a model), from reading. It was not reproduced on real processes.

**Symptom.** A recovery loses the parent's freeze and the root's end of the split, but not the child. The parent accepts defines for the child's keys until the
child has a leader again. The split then ends, and the parent deletes them.

**Cause.** A parent froze only when its child asked for facts, and a complete child never asks.

**Fix.** A shard that starts an epoch freezes the facts of its next child in the layout, in the same snapshot.

**Cost.** After a recovery during a split, changes of those facts wait for the child even if it had not begun to copy.

**Test.** `SplitExportTest.recoveredParentOfAPendingShardServesNoneOfItsKeys`.
