# `node remove` and `split` blocked while an unrelated node was down

**Found by** an independent tester (a model), on real processes.

**Symptom.** The change had ended, but the command printed "Rebalancing" until the dead node timeout, which is 10 minutes.

**Cause.** `is_rebalancing` planned as if every node but the dead were ready. It found a move for balance that the real planner never starts beside a silent node.

**Fix.** It plans with a silent node as it is. Only a running node that is not yet ready, and an added one that has never started, count as ready, so that a poll after `addNode` still waits for the moves to it.

**Cost.** Moves for balance may start after the command has returned, when the silent node is back. `factd node wait` follows them.

**Test.** `OperatorRequestTest.removalEndsWhileAnUnrelatedNodeIsDown`.
