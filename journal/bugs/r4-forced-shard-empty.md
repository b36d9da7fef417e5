# R4: `--force-members` restarted a shard without its facts

**Found by** the developers, who had documented it. An independent tester (a model) showed it on real processes.

**Symptom.** If the listed nodes had only empty replicas of a shard, its facts were NOT_FOUND, and `factd status` printed "No problems."

**Cause.** A forced group continues from the best log that it finds, and ignored the layout's record that there had been one.

**Fix.** A forced round that finds no entry of a [founded](n5-wiped-shard-founded-again.md) shard waits, and `factd status` names the shard.
`--accept-loss SHARD` clears that record in the layout of the epoch. It also places a shard again whose nodes are all gone, which had no remedy but a restore.

I first planned a command for a running cluster. The loss of a shard needs an epoch in the root group, or other shards' facts stay VALID through
a definition that no longer exists, and one in the shard, or versions repeat. `--force-members` already gives both, and a flag cannot be retried by accident.

A tester (a model) noted that a restart between the root group's epoch and the shard's would have founded the shard with version 1. The layout, and not only the flag,
now makes its replicas start an epoch.

**Cost.** Giving up a shard takes a restart of all nodes.

**Tests.** Those of N5, and `ReplicaManagerTest.shardWhoseLossIsAcceptedStartsAnEpochAlsoAfterARestartWithoutAFlag`.
