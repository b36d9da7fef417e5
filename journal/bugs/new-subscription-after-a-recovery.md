# A new subscription is refused after a restore or recovery (open)

**Found by** the `recovery` scenario of `factd verify`.

**Symptom.** `Subscribe` fails with `RESYNCHRONIZATION_REQUIRED` for a name that has never existed, until it is deleted once.

**Cause.** The lost entries may have created that name. Take two histories that differ only in such an entry: the surviving disks and the request are identical.
In one the subscriber has no copy. In the other its copy has lost values, and an accepted request would leave them there with no error.

| Attempt | Result |
| --- | --- |
| Refuse only the names that the surviving state has | Built. A new name was accepted, but in `RecoveryEpochTest.acceptedLossCoversNoLaterDefinition` a lost subscription was no longer told to resynchronize. Reverted. |
| Let `subscription create` or `consumeFromCurrentState` delete the name | By argument: both also run at each start of a consumer that keeps its copy. |
| A request field with the epoch of the subscriber's copy | Not built. It would help only callers that send it, and existing programs would still be refused. |

**Test.** `OperatorRequestTest.newSubscriptionIsAcceptedAfterARecovery` is expected to fail.
