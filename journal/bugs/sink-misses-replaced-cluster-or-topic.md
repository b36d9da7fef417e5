# The sink missed a new cluster, and the deletion of its topic

**Found by** two independent testers (models). After a cluster was founded again, the sink acknowledged and dropped every notice. After its topic was deleted, it published only later changes,
into a topic that its own producer had made the broker create with a retention of 7 days.

**Cause.** A position was taken for an identity. A subscription's id is a small revision number, which recurs in another cluster. The topic's id was compared only at the start of a term, and a producer gets no error for a new topic of the same name.

**Fix.** The state has the cluster's uid. Every loop of a term asks Kafka for both topic ids once a second. A new identity also replaces the subscription, because its durable cursor may be behind the
acknowledged one: the scan would leave a fact to a notice that is never sent again. An empty or recreated topic without a `cleanup.policy` of its own gets compaction.

| Option | Verdict |
| --- | --- |
| Check the topic's id before each commit | Not built. It adds a round trip to every record's latency, and does not close the gap of the cursor. |
| State format 2 | Rejected: a standby of 0.6.0 would exit. The uid is a header of the checkpoint, which 0.6.0 ignores. |
| Synchronize once after the upgrade | Rejected: it would drop the notices that wait during the upgrade. The state adopts the uid of the cluster that it first meets. |
| Require compaction | Rejected: a change feed with a retention is valid, and a compacted topic refuses another producer's records without a key. |

**Cost.** Two metadata requests a second. The notices that wait when a topic is replaced are not published; the copy has their result.

**Tests.** `KafkaSynchronizationTest.newClusterWithTheSameSubscriptionIdIsCopied`, `topicThatReturnsWithDefaultSettingsIsCompactedAndCopied` and `topicKeepsItsOwnCleanupPolicy`.
