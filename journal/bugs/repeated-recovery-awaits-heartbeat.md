# A repeated `--force-members` waited for a heartbeat that nobody sent

**Found by** the simulation, in seed 70001662. It repeated on real processes, where release 0.6.0 does not have it.

**Symptom.** The second `--force-members 2,3` never finished. Node 2 waited for the log position of node 3, and node 3 for node 2 "to run with that flag". Listing only node 2 recovered the cluster.

**Cause.** Node 3 had a layout that named it, but no surviving log had its addition. So the first recovery gave both nodes a layout with only node 2.
[`SurvivorCheck`](listed-node-without-the-flag.md) keeps a root replica closed until a heartbeat of every listed node arrives. A node sent heartbeats only to the nodes of its layout,
and in reply to a newer layout generation. That reply had let the first recovery finish. In the second, the generations were equal.

**Fix.** Until its recovery has a new layout, a forced node sends its periodic heartbeat to every listed node too. A reply to each heartbeat of such a node could have looped between two nodes whose layouts lack each other.

**Cost.** One message per heartbeat interval for each listed node that the layout lacks, during a recovery. No format changes.

**Test.** `RepeatedRecoveryTest.recoveryFinishesWithTheSameList` fails without the fix.
