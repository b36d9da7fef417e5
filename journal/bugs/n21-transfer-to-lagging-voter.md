# N21: a lagging preferred leader caused an election every second

**Found by.** an independent tester (a model), on real processes.

**Symptom.** While the preferred leader downloaded a snapshot, the term rose by 72 in 40 s, and defines were blocked for 38 s.

**Cause.** A transfer checked only that its target was connected. It waits for the target's log, times out after 1 s, and ends the term.

**Fix.** Every transfer (for balance, a degraded node, a stop or a leader's removal) passes a list of candidates to `Leadership.transferToFirstOf`. It takes the first
voter that has caught up by the test for promotions. After a failure, that voter is skipped for 2 s, doubling up to 2 minutes.

**Cost.** None.

**Test.** `LaggingMemberTest.leadershipSkipsAVoterThatLags`, `TransferBackoffTest`.
