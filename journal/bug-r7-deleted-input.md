# R7: a fact whose input was deleted kept its value in subscribers' copies

**Found by** the project's own review.

**Cause.** Only a failure withdrew a value. A fact that needs an undefined input does not fail, and may never commit.

**Fix.** A committed fact is withdrawn when a run has asked for an undefined fact. Its leader passes that on to the facts that need it in turn
(`InputUpdate.lacks_input`). A fact that only waits for a worker is not withdrawn. The simulation's final check now requires these withdrawals.

A delete that a redefinition followed had no notice if the shard read the root's row only after both. The row now keeps the revision of that
delete, in spare bits of its flags, and the shard logs the delete first. A delete that is overwritten within one revision never takes effect, and has no notice.

**Cost.** Deleting an input and defining it again gives its dependents a withdrawal, and their next commit is not `is_unchanged`.

**Tests.** `WithdrawalTest.factsThatNeedADeletedInputAreWithdrawnUntilItIsDefinedAgain`, `deleteIsAnnouncedAlthoughARedefinitionReachesTheShardWithIt` and `factWhoseInputWaitsForAWorkerIsNotWithdrawn`.
