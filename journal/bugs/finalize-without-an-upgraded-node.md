# `upgrade finalize` exited with 0 although no node was upgraded

**Found by** an independent tester (a model).

**Cause.** The command asked for the level of the newest node. With all nodes on 0.6.0, that is the present level, so the request succeeded without an effect.

**Fix.** It asks for at least the level of its own release, which the old nodes refuse. The command of 0.6.0 still prints level 0 and exits with 0.

**Test.** `CanStopOldNodeTest.finalizeIsRefusedIfNoNodeIsUpgraded`.
