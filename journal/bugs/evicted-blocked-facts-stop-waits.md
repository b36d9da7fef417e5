# Evicted readers of a blocked input made every wait time out

**Found by** an independent tester (a model), with real processes.

**Symptom.** 60,000 new facts read a total of 300 prices, whose worker was down. On a heap of 256 MiB, a wait for an unrelated write timed out.

**Cause.** An eviction logged a revision only for a failure or an undefined input. Any other evicted fact of unknown dependence counted as STALE, and some such fact was evicted at every moment.

**Fix.** The eviction of a task whose input is blocked logs that revision too.

**Cost.** Such a wait still lasts until the facts' next retry.

**Test.** `TaskWindowTest.releasedReadersOfABlockedInputDelayAnUnrelatedWaitOnlyUntilTheirRetry`.
