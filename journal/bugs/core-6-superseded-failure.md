# core-6: a run on superseded evidence withdrew a value

**Found by** an independent tester (a model). A function threw on a bad value seconds after its correction, and subscribers got a withdrawal.

**Cause.** A failure was recorded, and its withdrawal logged, before the leader checked whether the run's inputs were current.

**Fix.** A failed run on superseded inputs is only repeated, like a rejected commit, and counts toward [starvation](n86-n87-n88-r13-starvation.md).
No withdrawal is logged for an attempt whose closure has changed, whatever its cause.

**Cost.** One check of the closure for each failure.

**Test.** `WithdrawalTest.failureOnSupersededEvidenceWithdrawsNothing`.
