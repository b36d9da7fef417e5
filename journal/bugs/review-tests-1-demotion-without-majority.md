# A disk stall and one failed node started a demotion that could not commit

**Found by** an independent tester (a model), on real processes, in a review of [the fix for hung disks](n15-hung-disk.md). No release had the bug.

**Symptom.** One follower's sync took 10 s, and the other follower was killed 1 s into it. No write succeeded after the stall, although two nodes were healthy.

**Cause.** The only guard against a demotion without a majority was a failing barrier, and a node with a stalled disk still answers barriers. The leader appended
the joint configuration without the stalled node, which needs the failed node for every commit and election.

**Fix.** `DemotionPolicy` starts a demotion only while a majority of the group's voters is responsive: its last heartbeat, less the age of its oldest disk operation, is at most 1 s old.

**Same review.** A stall of all disks made all nodes unready, although each served reads. A stalled node is now unready only while some root voter is responsive.

**Cost.** A dead node is not demoted while a remaining voter always has a disk operation older than 1 s. A node that fails in the last second before a demotion still blocks it until it returns. A [later fix](demotion-needs-a-failed-node.md) removed both costs.

**Tests.** `DemotionTest.writesResumeAfterADiskStallDuringWhichAnotherNodeFailed`, `DemotionTest.nodesStayReadyWhileAllDisksAreStalled`.
