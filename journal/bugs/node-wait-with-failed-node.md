# `node wait` and `split` exited with 0 too early

**Found by** two independent testers (models).

**Symptom.** `factd node wait` exited with 0, 24 s after a voter had been killed during a move. After `--force-members` with too few nodes, `factd split` exited with 0 and had not split.

**Cause.** The commands checked readiness once, before they waited for the moves. A split that lacks nodes does not count as rebalancing, so that the recovery procedure can go on.

**Fix.** One loop requires both conditions in the same poll. `split` also requires the shard count, and says that it waits for nodes.

A further tester (a model) showed that `node remove` exited with 0 after a recovery had cancelled the removal. Every change now fails once the topology lacks it
(`removalThatARecoveryCancelsFails`).

**Cost.** One more poll for each command.

**Test.** `RebalanceWaiterTest`, `InterruptedCommandTest.splitWaitsForNodesAfterAForcedMembership`.
