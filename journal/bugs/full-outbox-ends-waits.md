# A waiting lookup returned at once while an outbox was full

**Found by** an independent tester (a model), in a recorded history with a subscriber that disconnected for 8 s at a time.

**Symptom.** A lookup with a wait of 10 s returned STALE after 0.01 s, and the fact was VALID 2 s later. No page named that exception.

**Cause.** The leader ended all waits while a subscription blocked the repairs, as if that could not end soon.

**Fix.** The exception is deleted. The answer at the end of the wait still names the subscription.

**Cost.** While a subscriber is away, such lookups take their whole wait, as they do without a worker.

**Tests.** `OutboxTest.quotaStopsRepairsUntilTheSubscriberAcknowledgesOrUnsubscribes` and `RecoveryTest.absentSubscriberStopsRepairsAndLosesNothing` had asserted the early answer. They now require that a waiting lookup gets the repaired value.
