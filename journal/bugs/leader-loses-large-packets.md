# A leader whose host lost large packets stayed the leader

**Found by** an independent tester (a model), with a proxy that stalled every peer connection of the root leader at its first read above 1,400 bytes.

**Symptom.** After one write of 2 KB, no write succeeded for 64 s. All nodes were ready, and `factd status` reported no problem.

**Cause.** Heartbeats are small and use the control lane, so no follower campaigned and the leader kept its quorum. It repeated the lost entry without end. No relay helps, because each
of its links has the fault. Shards use the same code.

**Fix.** `EntryLosses` counts, for each member, the attempts in which a probe was answered and the entries after it were lost. A slow link or disk loses nothing, because entries have
[no fixed timeout](n20-large-entry-on-slow-link.md). After three attempts in a row, a member no longer counts toward the leader's majority. A leader without one steps down, provided that the
other live voters are a majority: it has the longest log, so it would vote for none of them. For the same reason it does not campaign until another node leads, for at most 10 s.

The node is then degraded for 5 minutes. `factd status` reports that, and the node hands over its other groups and does not regain its shards.

**Cost.** Writes stop until three connections have timed out. A follower sends no entries, so if the fault lasts, the stall can recur once the node leads again. One new value of the enum `Degradation`.

**Tests.** `LargeFrameLossTest`, `EntryLossesTest`, `DegradationPolicyTest.lostEntriesDegradeANodeWithPromptPings`.
