# A waiting lookup returned at once while an outbox was full (open)

**Found by** an independent tester (a model), in a recorded history with a subscriber that disconnected for 8 s at a time.

**Symptom.** A lookup with a wait of 10 s returned STALE after 0.01 s, and the fact was VALID 2 s later. No page named that exception.

**Cause.** The leader ends all waits while a subscription blocks the repairs.

**A fix that was undone.** Without that rule, a second tester showed a circular wait. A subscriber's handler made a waiting lookup for each notice, the repairs needed its acknowledgement, and each lookup took its whole wait.
The repairs were still stopped after 40 s, where they resume in 1.4 s with the rule. A leader cannot tell a handler's lookup from another.

**Test.** `RecoveryTest.lookupWaitsForASubscriberThatReturns` is expected to fail.
