# R5: a removed node, wiped and started under its old id, revived the former voters

**Found by** the developers (models), who had documented it, and later reproduced it on real processes.

**Symptom.** Node 0 was cut off while node 3 replaced node 2. Node 1 then restarted on an old copy of its disk, and node 2 on an empty one, while node 3 was paused. Nodes 0 to 2
elected a leader and returned a value that an acknowledged write had replaced. Only one member had a damaged disk. Without the partition, the wiped node exits.

**Cause.** Any node that had joined since its own start admitted an empty one, however long ago its last barrier was. The empty replica's reply then completed the query round of node 1.

**Fix.** The sender first passes a new barrier, so its layout has any removal. A voter that is in every quorum of its log needs none, because nothing has committed without it.
That keeps the rejoin of a wiped node beside a demoted one, for which this fix had been rejected before.

| Spin configuration | Result | States |
| --- | --- | --- |
| `REMOVED NODE_COUNT=4 MAX_ENTRY=4` | Pass | 434,176 |
| The same with `NO_SENDER_BARRIER`, 3 entries | Violation | |

Five entries did not finish in 100 s.

**Rejected.** Ending a removal only once all other voters know of it: `factd node remove` would wait for a silent voter until that counts as dead, and the fault would return then.

**Cost.** Availability: if a node returns with an empty disk while the others have no majority, it needs `--trust-disk`, which loses nothing. With three voters, that takes a second
restart within 7 s of the first failure, as in [R16](bug-r16-restart-beside-failed-node.md). The running node gets the same messages there as in the history above.

**Tests.** `VoterChangeTest.nodeThatWasCutOffDoesNotAdmitAWipedRemovedNode`, and `DemotionTest.wipedNodeNeedsTheFlagIfTheOthersHaveNoMajority` for the cost.
