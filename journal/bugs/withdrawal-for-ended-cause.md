# A fact was withdrawn for a cause that had already ended

**Found by** an independent tester (a model), with real processes. Its script was lost, so the cases below were rebuilt from its summary.

**Symptom.** A missing input was defined, or the rate behind a FAILED chain was corrected. A later write made a VALID fact read that input or chain for the first time. Subscribers got a withdrawal,
although the fact failed at no revision.

**Cause.** The tasks of a shard share one status for each input, and each level of a chain passes its status on with a delay. Nothing said when a status had been true, so a new run inherited an old one.

**Fix.** An update names a revision at which its cause held. A task loses its value only if that revision follows its last commit and its run's inputs, and its own node has applied it.
Otherwise it asks for a newer one, and the request follows the chain to the failed or undefined fact. A define has no revision, but it precedes the write that the check follows.

**Cost.** A new reader of an old failure is withdrawn one round trip along the chain later. `InputRequest` and `InputUpdate` each have a new field. A leader of 0.4.0 sends none, and is believed.

**Left.** Later fixes cover [unconfirmed updates under churn](stalled-leader-withdraws-reader.md) and [the reports of a deposed leader](deposed-leader-withdraws-reader.md).

**Tests.** `WithdrawalTest.inputThatWasDefinedBeforeTheWriteCausesNoWithdrawal` and `failureThatEndedBeforeTheWriteCausesNoWithdrawal`. `newReaderOfAChainBehindAnOldCauseIsWithdrawn` and
`readerIsWithdrawnIfItsInputKeepsFailingWithoutAConfirmation` check that no withdrawal is lost.
