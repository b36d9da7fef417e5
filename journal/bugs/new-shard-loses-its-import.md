# A subscriber kept a fact that a new shard had lost

**Found by** seed 711264, which was first read as a false alarm of the oracle.

**Symptom.** After `factd node trust-disks`, only a shard that was splitting off had started an epoch, and every subscription continued.

**Cause.** A shard without a complete import skips `FactStore.startEpoch`, and then copies its parent's subscriptions. But old disks may have lost a complete
import, together with the facts that were defined and announced afterwards. The parent stays frozen until its leader has logged the deletion, so it hands off
again. The seed itself lost no such fact. The scenario test does: the lookup returns NOT_FOUND, and the subscriber was never told.

**Fix.** If the child's term has an epoch that the parent's versions lack, the parent hands off its subscriptions as interrupted. The log format is unchanged.

**Rejected.** An oracle that ignores an unfinished import, since a replica cannot tell it from a lost one. Interrupting after every epoch of the child: a subscriber
would resynchronize twice after `--force-members`.

**Tests.** `TrustDisksTest.subscriberIsToldToResynchronizeIfANewShardLosesItsImport` and `SplitExportTest`. The latter's test of copied notices now gives the parent an epoch too.
