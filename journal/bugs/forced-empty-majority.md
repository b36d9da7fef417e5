# `--force-members` never ended beside listed nodes that were not forced

**Found by** an independent tester (a model), on five real nodes. The second case was found by reading.

**Symptom.** One root voter was gone, and most of the listed ones had empty disks. They reported "most voters have an empty disk", although they ran with the flag.
In the second case, one listed node with an old or empty disk lacked the flag. The others then waited for a leader, even after that node had restarted with it.

**Cause.** The flag does not apply to an empty replica whose group has other voters than the survivors, because that replica may be newer than the recovery.
The survivor kept such nodes as voters, so they formed an empty majority, which waits. A replica that is not forced also reports the layout's position
if its log is older. A survivor took that for a real log, and made it its lower bound, which no log reaches.

**Fix.** Participants that report the layout's position become learners if they would form a majority, and are promoted once they have the log.
That position no longer counts as a log. If it exceeds every real one, the survivor goes on waiting for that node, and its status says to start it with the same list.

**Rejected.** Applying the flag to every empty replica would let a wiped node with an old command line found the group again.

**Cost.** The group then has fewer voters until the empty nodes have caught up.

**Tests.** `RecoveryEpochTest.forcedRootGroupContinuesAlthoughMostListedVotersAreEmpty`, `ReopenedReplicaTest.survivorWaitsForAListedNodeThatLacksTheFlag`, `survivorWithTheLogBecomesAVoterBesideOneThatOnlyReportsItsPosition`.
