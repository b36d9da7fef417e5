# A stall of the host excused any election in a test

**Found by** an independent reviewer (a model), by reading.

**Cause.** A test that needs one Raft term repeated itself after an election if `HostStallMonitor` had measured 100 ms of stalls at any time of the attempt. Some attempts last over 30 s.

**Fix.** The test records when it sees each new term. It repeats only if a stall lies in the 10 s before one, and fails otherwise. The monitor is a sleeping thread, which asks the product nothing.

**An election that it showed.** `LeaseExpiryTest.rejectsCommitOfPausedProcessByExpiryAlone` failed twice in two runs on 3 cores, where its cases run one at a time. The paused worker was then the only one.
It answered no lease, so the shard's leader had no reachable worker, while the other nodes counted its idle streams. The leader handed over its shards for 4 s, as it must if workers cannot reach it.
The class now keeps an idle worker of another function connected, as its concurrent cases had done by chance. Its assertions are unchanged.

In one of those runs, the paused worker of another case had exited without a message. That did not recur, and is not explained.

**Not chosen.** A longer stall as the threshold: a peer is probed after 100 ms and counts as failed after 250 ms, so a stall of about 150 ms can start an election.

**Cost.** The system tests poll the terms twice a second. A stall that only a node suffers fails the test.

**What remains.** `repeatAfterStall` serves three tests of timeouts, after stalls of 2 to 5 s. It looks at no election.

**Test.** `HostStallsTest.stallExcusesNoEarlierOrMuchLaterElection`.
