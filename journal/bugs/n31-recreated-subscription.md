# N31: a consumer skipped notices when its subscription was recreated

**Found by** an independent tester (a model), on real processes.

**Symptom.** A subscription was deleted and created again while its consumer was disconnected. The consumer got 1 of 21 notices, and no
error.

**Cause.** A subscription had only a name.

**Fix.** Each shard stores the request id that created the subscription, and sends it on every stream before the first batch, even with no
notice to send. The consumers stop if a shard's id changes. The id is per shard, because a partial subscribe or unsubscribe leaves different
ones. An HTTP stream sends these ids as its event id, and checks `Last-Event-ID`. Deriving the id when an old log entry replays was
rejected: a replica with a snapshot from before would disagree.

**Cost.** Two new shard log operations, 8 bytes for each subscription in a snapshot, and a field in `ConsumeResponse`. Older subscriptions
have id 0. Consumers of 0.4.0 ignore the field, and stay unprotected.

**Tests.** `NoticeDeliveryTest.onlyARecreatedSubscriptionHasANewId`, `HttpApiTest.streamOfARecreatedSubscriptionEndsWithAnError`,
`test_consumer_of_a_recreated_subscription_stops` in `conformance/test_sdk_faults.py`, and `subscriber.test.ts`.
