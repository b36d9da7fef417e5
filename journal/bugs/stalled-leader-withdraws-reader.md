# Under churn, a fact was withdrawn for the old failure of a stalled leader's input

**Found by** a developer (a model), while fixing [an earlier bug](withdrawal-for-ended-cause.md). A scenario test showed it. It was not shown on real nodes.

**Symptom.** A cost had failed, and its rate was corrected while its leader was paused. A quote then began to read the cost through a margin, whose fee changed 40 times. The quote was withdrawn, although it failed at no revision.

**Cause.** Churn can supersede every confirmation of a chain, so a reader believed its input after 16 unconfirmed updates. All of them could repeat one old status.

**Fix.** An update also names the revision at which the fact at the origin of the cause had it. Churn in the middle of the chain does not reset that revision.
An update counts toward the 16 only if that revision is not older than the reader's run at the previous counted update, or at its first request.

**Rejected.** Believing an old failure while its keys are unchanged would need no answer from its leader. But a retry or a first definition ends a cause without changing a key.

**Cost.** `InputUpdate` has a new field. While the origin's leader is stalled, a new reader stays STALE without a withdrawal, as it already did without churn.
The chain between the two is still not confirmed for a single revision.

**Tests.** `WithdrawalTest.unconfirmedFailureThatHasEndedCausesNoWithdrawal`. `readerIsWithdrawnIfItsInputKeepsFailingWithoutAConfirmation` had demanded a withdrawal during the pause,
which the reader cannot tell from a failure that a retry has ended. It now delays the leader's messages instead, and demands the withdrawal while the writes go on.
`readerIsWithdrawnIfAChainKeepsFailingWithoutAConfirmation` does so for a longer chain, and `readerIsWithdrawnWhenAStalledLeaderResumesAndConfirmsTheFailure` keeps the pause.

**Later measurement.** An independent tester (a model) saw one withdrawal take 18.7 s instead of 6.1 s, with a delay of 250 ms and no holds. That is one sample, on a saturated machine.
If the reader's own inputs churn, each counted update can need a round trip.
