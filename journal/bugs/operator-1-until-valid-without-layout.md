# `status --until-valid` exited on the status of a node without a layout

**Found by** an independent tester (a model).

**Symptom.** With a new or wiped node among its endpoints, the command printed `stale 0` and exited with 0 while every fact was STALE.

**Cause.** That node knows no shard, and every one of zero shards had no stale fact.

**Fix.** The condition requires a shard. The command also [confirms by a listing](n80-until-valid-during-split.md), which such a node refuses.

**Cost.** One listing at the end of the command.

**Test.** `ClusterSummaryTest.nodeWithoutALayoutProvesNoFactValid`.
