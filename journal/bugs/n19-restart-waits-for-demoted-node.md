# N19: a restart during a move waited for a demoted node

**Found by.** an independent tester (a model), on real processes.

**Symptom.** All voters and the destination restarted during a copy, and waited for a node that had been demoted before the move.

**Cause.** Voters that have all restarted ask the move's target, in case they have forgotten the move. They waited for the whole target.

**Fix.** They wait only for the destination. It had the log before its promotion, so it shows every change that could have removed the source. A wiped source now
counts as a lost disk until the move has ended ([N12](n12-ready-with-empty-source.md)), which covers a move that was redirected.

**Cost.** None.

**Limit.** If every root voter restarts too, the root group waits for the demoted node on purpose; see [R1](r1-dropped-nodes.md). The finder's script does that, so it still fails.

No narrower wait passes both scripts. Take this one's history: node 2 is demoted, and nodes 0, 1 and 3 are killed during a move and start again. In a second history, an operator meanwhile
starts node 2 with `--force-members 2`, which acknowledges a write and becomes unreachable. Nodes 0, 1 and 3 have the same disks and get the same messages in both. If they serve in the first,
they serve the replaced value in the second, which is R1.

| What differs between the two scripts | Why a rule cannot use it |
| --- | --- |
| A fourth node replies, and a move is running | Both hold in the second history too. Spin finds the loss with `NO_WAIT_BESIDE_LEARNER`, and none with the wait (`LEARNER`, 1,708 states). |
| The outage is shorter | A recovery takes only seconds, and a node has no clock that it can trust across a restart. |

**Test.** `MoveTest.restartOfAllVotersDoesNotWaitForADemotedOne`.
