# Two survivors split their votes in every election

**Found by.** an independent tester (a model), on real processes.

**Symptom.** With a round trip of 200 ms, three nodes had no root leader 172 s after one was killed. It also showed at 80 ms, and never at 60 ms or less.

**Cause.** `ElectionTrigger` separated rival candidates by fixed delays of 10 and 50 ms, which is below the latency of such a link. Each restarted its delay at the
other's request, so they stayed synchronized. [The backoff](n22-election-with-slow-disks.md) added the same time to both.

**Fix.** Of two candidates in one term, only the one with the newer log, or else the one that is earlier in the campaign order, campaigns again. The other stays a
candidate, but starts no campaign for two election timeouts, or until it hears from a leader. The backoff doubles that time too.
A pre-vote that is granted after its sender has heard from a leader no longer starts an election: the remaining voters may have elected the other rival.

The simulation's Raft has a random timeout and none of this logic.

**Rejected.** A random delay that grows. It needs several rounds on a slow link, and its test would depend on chance.

**Cost.** If the rival with priority fails right after a split vote, the other waits about 2 s. A failover without a split vote is unchanged.

**Test.** `LongRoundTripTest.survivorsThatSplitTheirVotesElectALeader`.
