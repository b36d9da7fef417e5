# `--force-members` with a dropped id waited for ever

**Found by** a developer (a model), while recovering a shard from the disk of a dropped node.

**Symptom.** The nodes reported that they waited for the log position of that node, also while it was started again and again.

**Cause.** A recovery waits for every listed node, and members ignore a former one.

**Fix.** A node whose saved layout has removed or dropped a listed id refuses to start, and names the ids that it accepts. That start does not use up the flag.

**Cost.** None.

**Test.** `RecoveryTest.neitherAnOldCopyNorDroppedNodesReviveAnEarlierCluster`.
