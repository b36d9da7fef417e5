# A fact stayed VALID with the value of a deleted record

**Found by** an independent tester (a model), on five nodes. A record was deleted while a batch read, which had already resolved an input that depended on it, waited for a remote input. The
result was accepted after the tombstone had been dropped, and no later change repaired it. No release had this bug.

**Cause.** Since the fix of [N89](n89-n90-large-remote-inputs.md), a pending read keeps its inputs outside the lease's computation. A sweep voided a lease only for the inputs in that computation.

**Fix.** The sweep checks the pending read's inputs too. The other holders of resolved inputs, attempts and cached copies, already had a check.

**Cost.** None.

**Test.** `TombstoneTest.commitIsRejectedIfTheSweepBeganWhileItsReadWaitedForALaterInput`.
