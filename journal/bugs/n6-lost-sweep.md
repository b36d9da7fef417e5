# N6: a node that returned after `--trust-disk` refused its shards' requests

**Found by** an independent tester (a model), on real processes.

**Symptom.** The node answered "shard 2 has no reachable leader" for a shard that it led, while `factd status` printed "No problems."

**Cause.** The recovery had lost a sweep that the node had applied. A root snapshot replaced the node's state, but the revision through
which tombstones are dropped kept its maximum. Every shard then seemed to lack a sweep.

**Fix.** A snapshot replaces that revision too, after the rows and the epoch, so that a concurrent reader never sees old rows with the lower value.

The tester's related lead was a shard that has lost a sweep, and whose epoch reaches a node before the root group's epoch does. Such a shard now marks
its facts stale when its epoch starts.

**Cost.** One pass over the facts in that case.

**Tests.** `RootStateTest.snapshotOfARecoveryUndoesALostSweep` and `StalenessCheckTest.epochOfAShardThatLacksASweepLeavesNoFactCurrent`.
