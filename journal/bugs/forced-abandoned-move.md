# `--force-members` ignored the destination of a move, and a shard had two leaders

**Found by** the simulation, with the seeds 91,001,322 and 91,027,784 on commit 82a267b9.

**Symptom.** A shard with one replica had two leaders after `--force-members` with both nodes. Each committed and sent notices, and one answered VALID with a version below that of the other's notice.

**Cause.** The cluster stopped at the end of a move: the destination was the only voter in the shard's log, and the layout still had the move. The source started on an older copy of its disk.
The recovered layout keeps as many surviving hosts as there are replicas, in their order, and lists the others as abandoned. The forced members counted only the replicas and the target.
So the source continued alone from its old log, and the destination, which was not forced, from its own. With three replicas, the same omission ignores a log that may be the most recent one.

**Fix.** Every surviving host of the shard takes part in the forced round, abandoned ones too.

**Cost.** None: the recovery already needs every listed node.

**Test.** `RecoveryEpochTest.forcedShardContinuesFromTheDestinationOfAnAbandonedMove`.
