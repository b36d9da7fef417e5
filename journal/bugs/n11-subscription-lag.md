# N11: a subscription's lag was 1.8e15 after a recovery

**Found by** an independent tester (a model), on real processes.

**Cause.** The lag was the last version minus the cursor, and an epoch raises the version to the clock.

**Fix.** The outbox remembers the ranges that epochs skip, and subtracts them (`VersionGaps`). A replica derives them from the stored batches, so no format changes.

**Cost.** None.

**Test.** `OutboxLagTest`.
