# `upgrade finalize` succeeded while a node was down

**Found by** an independent tester (a model).

**Cause.** The command asks for the highest level among the nodes that answer, and the cluster checks its members only if the level rises.

**Fix.** The command refuses unless every node answers. The cluster's request stays idempotent, so a retry of a raise still succeeds. There is no cost.

**Test.** `FailedNodeTest.finalizeIsRefusedWhileANodeIsDown`.
