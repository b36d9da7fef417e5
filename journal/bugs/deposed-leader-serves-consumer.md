# A deposed leader served a deleted subscription to a new consumer

**Found by** an independent tester (a model), on real processes.

**Symptom.** Just after a partition, a client deleted a subscription, created it again, and consumed it. The consumer got the old subscription's
notices, and stopped with "notices are lost".

**Cause.** A shard leader checked its leadership before it rejected a new stream, but not before it served one.

**Fix.** It serves a stream only after a check that began after the stream opened. The check lasts across terms, since a replica's log only grows.

**Cost.** A barrier for each new stream and shard. Without a majority of the root voters, a new stream gets no backlog.

**Test.** `NoticeDeliveryTest.deposedLeaderDoesNotServeADeletedSubscriptionToANewConsumer`.
