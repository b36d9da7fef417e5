# The facts of a cycle alternated between FAILED and STALE for ever

**Found by** the simulation, with seed 91,041,724. The seed stalled, because a wait never ended.

**Symptom.** In a cycle of 25 facts, one or two were STALE at any moment. The statuses changed thousands of times a second, without any write.

**Cause.** One member stopped failing for a moment, as it does when it runs again, and then inherited the cycle's failure again. Both changes travelled around the cycle, one behind the other.
The first made the probe's origin revoke its failure, and with the second the origin inherited that same failure from its input. Only a publisher that merged the two changes ended this.
With all shards on one loop, none did.

**Fix.** The origin does not inherit the failure that it has revoked. The whole cycle then stops failing, and the next probe fails it once.

**Rejected.** An origin that keeps its failure until its probes stop returning would report a broken cycle as FAILED for seconds.

**Cost.** After such a change, the cycle is STALE until the next probe, for up to a second.

**Test.** `CycleTest.longCycleStaysFailedAfterOneMemberHasRunAgain`.
