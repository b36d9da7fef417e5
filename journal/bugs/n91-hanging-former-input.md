# N91: a hanging former input blocked a fact that no longer read it

**Found by** an independent tester (a model). One write made an input's function hang, or met a full outbox, and switched the dependent to a fallback. The dependent stayed STALE.

**Cause.** A task waited for a predicted input for as long as that input was queued or leased.

**Fix.** A task that waits for the same predicted input during a whole timeout of 10 s runs without it. If it still reads the input, it is
parked, and then waits without a limit. There is no timeout if that input is the only thing that may have changed, since a deterministic function will then read it.

**Cost.** One more run for some dependents of an input that takes more than 10 s. A predicted input that starves under churn is now skipped
after this timeout, and no longer after its second rejected result.

**Test.** `InputDeliveryTest.hangingFormerInputDelaysAFactForALimitedTime`.

## A change during the wait

**Found by** an independent tester (a model) of this fix. One write made an input hang, and a second switched its dependent to a fallback. The dependent kept waiting.

**Cause.** Whether the function was certain to read the input was decided once, when the wait began.

**Fix.** Any later change of the task's closure starts the timeout, and so does a scan, which is how a new function version arrives. **Cost.** If that change affected only the awaited input, the task runs once in vain after 10 to 20 s.

**Test.** `InputDeliveryTest.hangingInputDelaysAFactForALimitedTimeAfterALaterChange`.
