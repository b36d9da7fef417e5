# R5: a removed node, wiped and started under its old id, revived the former voters

**Found by** the developers (models), who had documented it, and later reproduced it on real processes. The third attempt fixed it.

**Symptom.** Node 0 was cut off while node 3 replaced node 2. Node 1 then restarted on an old copy of its disk, and node 2 on an empty one, while node 3 was paused. Nodes 0 to 2
elected a leader and returned a value that an acknowledged write had replaced. Only one member had a damaged disk. Without the partition, the wiped node exits.

**Cause.** Any node that had joined since its own start admits an empty one, however long ago its last barrier was. The empty replica's reply then completes the query round of node 1.

**First attempt.** The sender first passed a new barrier, so that its layout had any removal. A voter that was in every quorum of its log needed none, which kept the rejoin of a wiped node
beside a demoted one. Spin passed with that rule (4 entries, 434,176 states), and found the loss without it. The simulation passed too.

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

**Decision.** Both attempts were dropped to keep an automatic rejoin. That was the wrong choice: a fault may cost time, but never a right answer. Both histories now wait.

**Fix.** The rule is in `Rejoin`, and no longer at the sender of the layout. A directory that gets its first layout from a peer is *unadmitted* until its root replica has caught up. Its saved
layout has that mark, so a restart admits nothing. A query round that includes an unadmitted voter completes only if restored voters intersect every majority of the newest configuration.
Every change of that configuration needs one of them, so it is the current one. The rule covers a node beside a demoted one (1 of 2 voters), and joint configurations, with no exception.

The first attempt would not have sufficed. It trusted a directory from the moment that it had a layout. One that got a current layout, and was removed before it copied the log, still
completed the round of the old voters. The model did not show that, because it starts after the removal.

**Why no directory id is stored.** KIP-853 puts one into the voter set, so that a peer recognizes a new directory. Here a new directory says so itself, which gives peers the same fact
with no change to stored configurations. A stored id would add only the recognition of a directory that was replaced and returns. That is an old disk, which the query rounds must handle
anyway, because an old copy has the id of the current directory.

**Cost.** With three voters, a lost disk and another voter's restart before it has caught up now wait for an operator, who starts the empty node with `--trust-disk`. With five, it takes two
other restarts. `factd verify` and the simulation's fault injector act as that operator when the status asks for it.

**What remains.** A removed node that starts on an old *copy* of its disk, beside a member that also has an old disk, looks like two ordinary restarts. No rule can refuse it.
With two voters, a replaced process that still runs counts as restored, and admits the other voter if that loses the only disk with its fence. Both need two lost states at once.

`VoterChangeTest.oldCopiesOfARemovedNodeAndAMemberElectNoLeader` confirms the first case, as an expected failure. Its three nodes have the same disks, and get the same messages, as after
this history: node 0 is cut off, nodes 1 and 2 stop at the moment of the copies, and both restart. That must continue without an operator, as must a power cycle. Only the unreachable node knows
the difference, and the others have never heard of it as a voter. A directory id does not help, because a copy has it too. In the second case, both voters have lost their state, and what remains equals a
lost disk beside a running voter. Each case loses a majority of one configuration's voters at once, which `docs/guarantees.md` excludes.

**Tests.** `VoterChangeTest.nodeThatWasCutOffDoesNotAdmitAWipedRemovedNode` asserted that the wiped node opens no replica. It now asserts that no leader is elected, also after a restart of that
node, and that the acknowledged write survives. `DemotionTest.wipedNodeWaitsForAnOperator*` have the other history: they asserted an automatic rejoin, and now assert the wait, its text, and that
the remedy loses nothing. Spin passes `REMOVED NODE_COUNT=4 MAX_ENTRY=4` with 5,924,097 states, and finds the loss with `NO_ADMISSION_WAIT`.
