# T43: writes were held for readers that ran and then waited for a blocked fact

**Found by** the developers (models), as the remainder of [an earlier fix](guard-blocks-predicted-input.md).

**Symptom.** A quote read a rate, and then a fact under a guard. Writes of the rate were held, although no quote could commit.

**Cause.** Each write made the quote run again, since it might no longer read the blocked fact. That run counted as a repair in progress.

**Fix.** A task that a guard or a blocked input has stopped keeps the flag `wasBlocked`, also as a status row. It still runs after each change, but causes no hold, and cannot be starved.
The flag ends when the task has all its inputs, or a run has a result. A fact that can commit again thus gets its holds after at most one lost run.

**Option not taken.** Delaying these runs like those of guarded facts would save their slots, but a switch to another input would take seconds.

**Cost.** Without holds, such a reader runs more often: at each write, if a slot is free.

**Test.** `GuardTest.writesAreHeldOnlyAfterTheInputOfTheirReadersIsUnblocked`.
