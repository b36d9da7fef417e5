# R12: a new shard kept imported words that its parent had lost

**Found by** a review (a model), from reading.

**Symptom.** If a recovery lost the parent's freeze during an import, the child continued with the first freeze's words and facts. The parent can give
the same word ids to other words, so the child's records would then decode to other keys and functions.

**Cause.** The import resumed by the number of words, and a cursor did not name the freeze that it belonged to.

**Fix.** The first part of each import clears the child's facts and words. A cursor has the version at the parent's freeze, which an epoch raises, and
a parent with another freeze makes the child start again.

**Cost.** A new shard log operation in format 3. A new leader of the child copies the dictionary again, as it already did the facts.

**Test.** `SplitExportTest.importFromARecoveredParentKeepsNoWordOrFactOfTheLostFreeze`.
