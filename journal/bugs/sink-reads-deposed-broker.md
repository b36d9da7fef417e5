# The sink published old versions after newer ones, beside a deposed broker

**Found by** an independent tester (a model), in the first test with three brokers.

**Symptom.** The leader of the state topic was cut off from the other brokers, but not from the sinks. After a takeover, a consumer got the versions 835 to 839 of a key, and then 833 to 837.

**Cause.** A new instance read its state with a new consumer, up to the end offset. A consumer whose first broker is the deposed one gets that broker's old metadata and records, without an error.
The scan for a synchronization's tombstones had the same gap.

**Fix.** A scan first writes a record to each partition, in a transaction that it aborts, and accepts only an end offset beyond that record. A deposed broker never has it. Otherwise it tries another consumer,
and after 100 the instance leaves the election. A committed record was no option: 0.6.0 could not parse it, and the topic's consumers would see it.

**Cost.** One aborted transaction at each start of a term, and one for each synchronization. Their records have an empty key, which no fact has. Neither was timed.

**Tests.** `TopicScannerTest`, with mock consumers. The suite has no cluster of several brokers.
