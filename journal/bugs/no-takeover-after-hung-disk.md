# A shard got no takeover from a voter whose disk hung

**Found by** an independent tester (a model), in recorded histories on real processes.

**Symptom.** One replica was demoted, and the disk of a second hung. The shard stayed down after the first had returned, even after the hung node was killed.

**Causes.** The hung voter answered heartbeats, so the survivor stayed the leader and made no offer. It also began to promote the returned replica, and a joint configuration permits no takeover.

**Fix.**

- A heartbeat's reply has the member's last entry. A member that has had an entry for 10 s without acknowledging it stores nothing. Neither does one that [loses entries](leader-without-a-lane.md).
- The leader of two voters then steps down if a learner runs, offers a takeover, and does not campaign for 3 s. A follower offers one if entries have no connection to the other voter.
- A leader first [withdraws](demotion-needs-a-failed-node.md) its own change of voters. No promotion starts without a responsive quorum.

**Why it is safe.** These rules decide only when an offer is made. The conditions of the takeover itself are the same, and the model's root group grants anything to anyone at any time.

**Rejected.** A takeover from a joint configuration whose old voters are the two. The other voter may have committed that entry, and sent the final one only to the partner. Those two are then a quorum without the survivor.

**Cost.** The shard is down for 10 s after the first entry that hangs. A hung leader [keeps its promotion to itself](hung-leader-spreads-promotion.md).

**Tests.** `BlockedTakeoverTest`.
