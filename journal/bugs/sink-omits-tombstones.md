# A synchronization omitted tombstones behind another producer's open transaction

**Found by** an independent tester (a model). A deleted fact kept its value in a shared topic.

**Cause.** For a `read_committed` consumer, `endOffsets` is the first offset of any open transaction, so the sink did not see the keys after it.

**Fix.** It reads the rest without isolation. A value there counts, and a tombstone does not, since it may be aborted. Waiting for the transaction instead would stop the sink for up to 15 minutes.

**Cost.** A key can get a needless tombstone.

**Test.** `KafkaSynchronizationTest.keyBehindAnotherProducersOpenTransactionGetsItsTombstone`.
