# A topic kept old values after the sink had run against another Kafka cluster

**Found by** an independent tester (a model).

**Symptom.** The sink ran against cluster A, then B, then A again. A lacked every change from the time in between, with no lag and no warning.

**Cause.** A sink without a state adopted the existing subscription, so its ids stayed those in A's state, while B's instance acknowledged the notices.

**Fix.** Every copy of the current state runs on a subscription that it has created. A then finds other ids, and copies the state again.
The first fix did so only for a new topic, and a second tester showed that B then missed the next failover.

**Still open.** With `--changes-only` the sink adopts the subscription, since no copy would replace its notices. A Kafka cluster that loses committed transactions, as after a restore, goes unnoticed too.
Storing the subscription's cursor in the state does not detect either: a node also advances it over notices of other prefixes, without a consumer.
The shards would have to log the last notice that a consumer acknowledged, which changes the format of snapshots and splits. It was not built.

**Cost.** A copy replaces the notices that were waiting, also those of a subscription that was created beforehand.

**Tests.** `KafkaSynchronizationTest.topicGetsTheChangesThatAnotherTopicHasConsumed`, and an expected failure beside it. Four tests had created the subscription beforehand. They, and `versionsFromDuringTheScanFollowInOrder`, now pause the sink in its scan, or use `--changes-only`.

# The sink retried for ever with a wrong truststore or login setting

The same tester found it. Kafka's client reports those from its constructor, with no type of their own. The sink now creates one client at its start, and exits with status 1 if that fails. The test is `invalidTruststoreStopsTheSink`.

A second tester showed that an outage of an OAuth server then ended the sink too. With OAuth or Kerberos, it therefore retries and logs the cause, also of a wrong setting (`sinkOutlastsAnOutageOfItsOAuthServer`).
Kafka's default OAuth login had never worked, since the release lacked jose4j. Only the tester's script checks that, because the tests' class path has the library through the broker.
