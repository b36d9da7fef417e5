# N48: notices waited 30 s after a consumer had replaced its connections

**Found by** an independent tester (a model), on real processes.

**Symptom.** After connections were silently dropped and replaced, about half of the notices waited for the acknowledgement timeout.

**Cause.** The node counted the dead stream and the new one as two consumers, which shared the shards.

**Fix.** A stream ends the earlier stream with the same `consumer_id` on that node.

**Cost.** Two consumers that use one id, against the protocol, now end each other's streams. Id 0 is exempt.

**Tests.** `NoticeDeliveryTest.newStreamOfAConsumerReplacesItsOldOne`.
