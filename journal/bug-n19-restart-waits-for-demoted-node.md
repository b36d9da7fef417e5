# N19: a restart during a move waited for a demoted node

**Found by.** an independent tester (a model), on real processes.

**Symptom.** All voters and the destination restarted during a copy, and waited for a node that had been demoted before the move.

**Cause.** Voters that have all restarted ask the move's target, in case they have forgotten the move. They waited for the whole target.

**Fix.** They wait only for the destination. It had the log before its promotion, so it shows every change that could have removed the source. A wiped source now
counts as a lost disk until the move has ended ([N12](bug-n12-ready-with-empty-source.md)), which covers a move that was redirected.

**Cost.** None.

**Limit.** If every root voter restarts too, the root group waits for the demoted node on purpose; see [R1](bug-r1-dropped-nodes.md).

**Test.** `MoveTest.restartOfAllVotersDoesNotWaitForADemotedOne`.
