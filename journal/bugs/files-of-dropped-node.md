# A lost shard could not return from a dropped node's disk

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `--force-members 0`, a dropped node with an intact replica of a lost shard became available again. Neither starting it nor adding it worked, although `factd status` named both.

**Cause.** A dropped id never returns, because that node's root log may contradict the recovered one. A copy of its files counted only with `--accept-loss`, which was not documented, and only on one
of the first `replicas` nodes. On another node the shard started empty.

**Fix.** With `--accept-loss`, a shard without a member's replica is placed on every node, and then moves to the first ones. It continues from the most recent log on any of them. The status and the
manual name the copy.

**Cost.** Every node opens a replica of that shard until the move ends. Using the files takes a restart of all nodes.

**Test.** `ShardFoundingTest.everySurvivorReportsItsFilesOfAShardWhoseLossIsAccepted`.
