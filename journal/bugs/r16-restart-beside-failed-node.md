# R16: a restart just after another node has failed stops a group of three

**Found by.** the developers (models), when they designed the rejoin rule.

**Symptom.** Node C fails, and node B restarts before C has been demoted. The group waits for C, although A and B run on intact disks. Likewise, a wiped node waits for an
operator if all the others have restarted.

**No fix is possible.** Compare two histories. In the first, B's disk is current. In the second, B and C committed a write while A was cut off, C failed, and B started
on a copy of its disk from before that write. A and B have the same disks and get the same messages in both. If they continue in the first, they lose an acknowledged write in the
second, which has only one old disk, and so is covered by P1 and P6. A marker of a clean shutdown would be in the copy too.

Committing only on all three replicas would end that history, but then no failure is tolerated before a demotion, and a demotion needs a commit. A shorter timeout narrows the
window, and gives up the quorum of B and C in more partitions. [identity.md](../identity.md#empty-storage) gives the same argument for the wiped node.
The Spin model finds the loss with `NO_COMMITTED_DEMOTION`.

**What holds.** `factd status` names the missing node, and the wait ends by itself when it returns. `--trust-disk` ends it otherwise. With five replicas, a restart beside one failed node does not wait.

**Cost.** None, because nothing has changed.

**Test.** `DemotionTest.nodeRestartsJustAfterAnotherHasFailed` is expected to fail. `DemotionTest.silenceWithoutACommittedDemotionEndsNoWait` checks the status and the end of the wait.
