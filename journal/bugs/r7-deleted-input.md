# R7: a fact whose input was deleted kept its value in subscribers' copies

**Found by** the project's own review.

**Cause.** Only a failure withdrew a value. A fact that needs an undefined input does not fail, and may never commit.

**Fix.** A committed fact is withdrawn when a run has asked for an undefined fact. Its leader passes that on to the facts that need it in turn
(`InputUpdate.lacks_input`). A fact that only waits for a worker is not withdrawn. The simulation's final check now requires these withdrawals.

A delete that a redefinition followed had no notice if the shard read the root's row only after both. The row now keeps the revision of that
delete, in spare bits of its flags, and the shard logs the delete first. A delete that is overwritten within one revision never takes effect, and has no notice.

**Cost.** Deleting an input and defining it again gives its dependents a withdrawal, and their next commit is not `is_unchanged`.

**Tests.** `WithdrawalTest.factsThatNeedADeletedInputAreWithdrawnUntilItIsDefinedAgain`, `deleteIsAnnouncedAlthoughARedefinitionReachesTheShardWithIt` and `factWhoseInputWaitsForAWorkerIsNotWithdrawn`.

## A later input of a batch read

**Found by** an independent tester (a model) of this fix. A basket read two quotes at once. The first had no worker and the second was deleted, and the basket was not withdrawn.

**Cause.** A wait looked only at its first missing input.

**Fix.** While that input is blocked, all required inputs count. Such tasks are checked again, in bounded steps, whenever any requested input starts or stops needing an undefined fact.

**Cost.** Each such change causes a pass over the inputs of the blocked batch reads. A FAILED later input still shows only when it is the first missing one.

**Left.** An input that was VALID when the read was parked was not watched. That was [fixed later](blocked-batch-read.md).

**Test.** `WithdrawalTest.deletedInputBehindABlockedOneInABatchReadWithdrawsTheReader`.
