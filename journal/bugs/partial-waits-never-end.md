# A partial wait could repeat for ever, or hide a deleted input

**Found by** an independent tester (a model), on real nodes. [Counting requested inputs](requested-inputs-bypass-task-limit.md) had introduced both.

**Symptom.** With 51,000 cyclic facts on a heap of 256 MiB, a total of 1,000 remote inputs of 20 KB never ran, and a total whose input had been deleted was never withdrawn.

**Causes.** At the task limit, a task requests only a few of its inputs. Such a wait did not count toward the limit of three waits, but each new copy evicted an earlier one.
And if the first requested input was blocked, nothing looked at the others.

**Fix.** A partial wait is free only if fewer inputs are missing than before. A batch reader requests an input that the root table shows as deleted, even at the limit.

**Left.** An input that only needs an undefined fact, or has never been defined, is still noticed only when the limit has room.

**Cost.** At the limit, each blocked batch is checked once for each revision that a tick sees, within the tick's budget.

**Tests.** In `TaskWindowTest`: `totalWithMoreRemoteInputsThanItsCacheRunsWhileCyclesFillTheWindow` and `batchReaderOfADeletedFactIsWithdrawnWhileCyclesFillTheWindow`.
