# R5: a removed node, wiped and started under its old id, can revive the former voters

**Found by** the developers (models), who had documented it, and later reproduced it on real processes. **It is open.**

**Symptom.** Node 0 was cut off while node 3 replaced node 2. Node 1 then restarted on an old copy of its disk, and node 2 on an empty one, while node 3 was paused. Nodes 0 to 2
elected a leader and returned a value that an acknowledged write had replaced. Only one member had a damaged disk. Without the partition, the wiped node exits.

**Cause.** Any node that had joined since its own start admits an empty one, however long ago its last barrier was. The empty replica's reply then completes the query round of node 1.

**Failed attempt.** The sender first passed a new barrier, so that its layout had any removal. A voter that was in every quorum of its log needed none, which kept the rejoin of a wiped node
beside a demoted one. Spin passes with that rule (`SENDER_BARRIER REMOVED`, 4 entries, 434,176 states), and finds the loss without it. The simulation passed too.

`VerifyTest` then failed: it wiped one node of three, and killed another a second later. The third had no majority, so the empty node waited for an operator. The change was reverted.

**Why no rule keeps both.** In that test's history, node 0 hears nothing for a while, and then finds node 1 restarted with the old voters in its log, and node 2 empty. It must admit node 2, because
only one disk was lost. In the history above, all three nodes have the same disks and get the same messages. The first takes two ordinary faults. The second takes a partition that lasts a whole
replacement, an old disk, an unreachable new voter, and the reuse of an id, which the manual forbids.

**Second attempt.** Only time separates the two histories. A node admitted an empty one only within 30 s of its last barrier, unless it was one of two voters. A removal ended only once every
remaining node had the newest layout, or after 45 s. The expected failure then passed, and so did the simulation's tests of moves, demotions and voter changes.

It was not kept, because it breaks a promised recovery from ordinary faults. If two of three nodes are down for over 30 s, and one returns with an empty disk, the cluster waits for an operator
(`wipedNodeRejoinsAfterALongOutageOfTwoNodes` fails). The remedy, `--trust-disk` on the empty node, would cause the same loss in the first history. A longer limit delays every removal beside a
silent node by more than that limit, and the rule would be the only one whose safety depends on the rates of clocks.

**Rejected.** Ending a removal only once all other voters know of it: `factd node remove` would wait for a silent voter until that counts as dead, and the fault would return then.

**Cost.** None, because nothing has changed.

**Tests.** `VoterChangeTest.nodeThatWasCutOffDoesNotAdmitAWipedRemovedNode` is expected to fail. `DemotionTest.wipedNodeRejoinsWhileAnotherRestarts` and `wipedNodeRejoinsAfterALongOutageOfTwoNodes` have the other history.
