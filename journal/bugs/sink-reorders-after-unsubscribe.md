# The sink published older versions after its subscription was deleted during a scan

**Found by** an independent tester (a model), as the versions 591, 481 and 591 of one key.

**Cause.** Without the subscription, the scan returns the newest commits. The consumer was blocked on its full queue, so its failure stayed unseen, and the queued notices followed the scan.

**Fix.** A synchronization ends its term, and drops the queue. The next term publishes notices only if the subscription still has the same ids, which shows that it existed throughout the scan.
Failing the scan on the server would not cover a subscription that is created again between two pages.

**Cost.** One more fence and state read after each synchronization.

**Test.** `KafkaSynchronizationTest.versionsAscendIfTheSubscriptionIsDeletedDuringTheScan`.
