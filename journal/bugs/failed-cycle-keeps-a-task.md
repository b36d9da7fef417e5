# K92: a FAILED cycle keeps one task (open)

**Found by** the developers (models), in a review.

**Cause.** A parked fact whose own probe returns gets a task for 3 s, which repeats the probe. The cycle's origin thus always has one. The task window bounds their number.

**Considered and not built.** The origin could stay parked if its record has the cycle's failure. But only a task counts unanswered probes, and revokes the failure after four.

**Test.** `TaskWindowTest.failedCycleKeepsNoTask` is expected to fail.
