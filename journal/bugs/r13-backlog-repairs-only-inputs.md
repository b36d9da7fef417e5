# R13: a large backlog held writes for 16 s, and repaired mostly its inputs

**Found by** a developer (a model), with 1.65 million facts on a saturated machine. For 300 s, the oldest repair was as old as the churn, and writes timed out.

**Causes.** Each was reproduced in the simulation.

| Cause | Fix |
| --- | --- |
| Up to 256 overdue facts a shard got priority together. On slow workers they queued behind each other for over 7 s, so they asked for the hold of 16 s, and a publisher needs two holds. | Only as many get priority as the shard has leases. |
| A backlog requests all its inputs at once, and a dependent whose input had arrived queued behind all those. If they took longer than a hold, the input was stale again by then. Only facts with priority escaped that. | Such a dependent starts first. |
| The deadline of 8 s began when a key joined a starved closure, after up to 1 s as a hot key. | It counts from the arrival of the first write. |

**Measured.** Small tests hide the second cause, because priority covers much of their backlog. With 2 protected facts a shard in place of 256, these were the longest stale times in virtual time (one run each):

| Order | 5,200 facts that need 22 s | 7,200 facts that need 30 s |
| --- | --- | --- |
| Before | No commit in 80 s | No commit in 150 s |
| Dependents first | 58 s | 100 s |
| Failed: also the inputs that such a dependent requests again | 73 s | 117 s |
| Failed: those inputs second | 59 s | 109 s |

Those functions take 200 ms, so many runs are superseded, and the second figure exceeds twice the backlog plus 25 s. That bound is thus no theorem.

On three real nodes, 30,000 facts had 150 churning rates and 8 slots, which committed 260 to 380 facts a second. In one run of 300 s each, the slowest write took 16.6 s before and 8.5 s after.
The oldest repair peaked at 181 s before and 202 s after, and ended at 140 s and 144 s.

**Cost.** An overdue fact waits for its turn before it gets priority, and becomes `TOO_SLOW` that much later. A closure can be unchanged for only 7 s of a hold of 8 s.

**Tests.** `StarvationTest.backlogOnSlowWorkersHoldsNoWriteForMoreThanEightSeconds`, `lastingBacklogHoldsNoWriteForMoreThanEightSeconds` and `RepairPolicyTest.repairWhoseInputsHaveArrivedPrecedesTheInputsOfOthers`.
