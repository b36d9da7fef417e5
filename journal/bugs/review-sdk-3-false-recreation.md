# An HTTP stream reported a recreation that had not happened

**Found by** an independent tester (a model), on real processes. It was never released.

**Symptom.** After concurrent subscribes to one name, a reconnection with `Last-Event-ID` failed with `NOT_FOUND`.

**Cause.** The shards had different ids, and the event id was the highest that had been reported so far. The next stream saw a higher one.

**Fix.** The event id has the id of each shard that has reported, and is compared by shard, as in the SDKs.

**Cost.** The event id has one hexadecimal digit for every four shards, for each distinct id. A recreation is detected once a shard of
`Last-Event-ID` reports.

**Test.** `SubscriptionIdsTest`.
