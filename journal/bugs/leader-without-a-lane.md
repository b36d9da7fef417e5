# A leader that had lost one lane stayed the leader

**Found by** an independent tester (a model), on real processes with packet filters. The variant with barriers was found by reading.

**Symptom.** The root leader lost its bulk connections, and could open no new one. No write succeeded for 60 s, and `factd status` said "No problems".
A shard leader that had lost its barrier lane repaired nothing.

**Cause.** Heartbeats use the control lane, so nobody campaigned. The leader counted entries as lost only after a rejected probe, and probes use the bulk lane too.
A link with one disconnected lane was relayed only after a pause on the other lanes, whose messages counted as answers.

**Fix.**

- `StorageProgress` judges each member. One that answers heartbeats for 3 s while the bulk lane is disconnected, in either direction, counts as losing entries. Without a majority, the leader steps down and is degraded, also in an idle group.
- One loss suffices if the entries are still unacknowledged 5 s after they first left. So a leader that [loses large packets](leader-loses-large-packets.md) needs one connection timeout, and not three.
- A node whose barriers have failed for 5 s hands its leaderships to ready voters.
- A link with a disconnected lane is relayed, by a node that has the bulk lane. (Without that condition, two followers relayed for each other, and hid the fault.) A node whose bulk lane is down on most links is degraded, also as a follower, and `factd node can-stop` does not count on it.
- Each leader reports for how long it has committed nothing although entries wait. From 2 s on, `factd status` and the status page name that, whatever the cause.

| Option | Why not |
| --- | --- |
| Step down after any long wait for a commit | A large entry on a [slow link](n20-large-entry-on-slow-link.md) would never commit. |
| Send entries on the control lane instead | They would delay heartbeats, and a loss of large packets would close that lane too. |
| Send only acknowledgements on the control lane | The leader would stay, although its followers could forward no large write to it. |

**Cost.** One field in a replica's status. A leader that loses large packets still stops writes for about 5 s, [but only once](large-packet-loss-recurs.md).

**Tests.** `PartialFailureTest`, `PeerTransportTest.bulkLaneThatCannotReconnectIsRelayedOrReported`, `ElectionTest.leaderWhoseLargePacketsAreLostIsReplacedBeforeASecondConnectionTimeout`, `ClusterSummaryTest.leaderThatCommitsNothingIsAProblem`.
