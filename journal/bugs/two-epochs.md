# One change of leader during a recovery left the cluster down

**Found by** an independent tester (a model), on real processes. The [first fix of operator-10](operator-10-late-epoch.md) caused it.

**Symptom.** After `--force-members 0,1,2`, the first root leader was paused for 0.7 s while it replayed its log. No node became ready, even after another restart.

**Cause.** Both leaders started an epoch. The earlier one's snapshot took the later term, so it could win the next election. The other node's snapshot had a higher index, and was never replaced.

**Fix.** A replica starts an epoch only if its term has not ended, and the snapshot has that term. A later epoch needs an entry that a majority has stored, so the earlier one then wins no election.
The check runs on the group thread, which stops in the same task. That closes the race for which skipping had been rejected: the check had been on the state machine's thread.

**A fault of that fix.** An existing test then failed in one of about eight runs: a regular snapshot had captured the state between the check and the epoch's own capture, which stops the node. The replica
now closes first, which waits for that snapshot (`RejoinTest.epochWaitsUntilTheCaptureOfARegularSnapshotIsClosed`).

**Cost.** Two more thread switches for each epoch. A recovery needs a term that outlasts one replay of the log, or a term that starts after it.

**Tests.** `RejoinTest.epochOfAnEndedTermDoesNotSupersedeThatOfTheNextLeader`, and `epochThatStartsAfterALaterElectionReachesTheLearner` for the first fault.
