# A leader whose host loses large packets stays the leader (open)

**Found by** an independent tester (a model), with a proxy that stalled every peer connection of the root leader at its first read above 1,400 bytes.

**Symptom.** After one write of 2 KB, no write succeeded for 64 s. All nodes were ready, and `factd status` reported no problem.

**Cause.** Heartbeats are small and use the control lane, so no follower campaigns and the leader keeps its quorum. The leader repeats the lost entry without end. No relay helps, because each
of its links has the fault. Shards use the same code.

**Why it is open.** No fix was attempted. Stepping down is not enough: the old leader has the longest log, so it can win the next election, and it would also have to stop campaigning for a while.
The rule must tell loss from a slow link, on which an entry may take as long as it needs.

**Workaround.** Stop the node, or correct its MTU. With its links cut completely, a write succeeded after 0.6 s.

**Test.** `LargeFrameLossTest.leaderStepsDownIfItsEntriesReachNoFollower`, an expected failure.
