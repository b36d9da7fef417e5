# A node was promoted between two disk stalls, and demoted again

**Found by** an independent tester (a model), in a recorded history on three real processes (seed 43).

**Symptom.** Node 1's syncs took 12 s for a while. It was ready again 1.3 s after that fault, and node 2 was killed a second later. No write succeeded for the remaining 61 s.

**Cause.** The stored logs show that node 1 was promoted, and demoted again about 2 s later. Node 2 stored that joint entry just before its end, so the final entry made nodes 0 and 2 the root voters.
The root group has no takeover. The shards withdrew the same change in time.

A node counted as stalled only while its *oldest* disk operation had run for over 7 s. The times fit a second delayed operation, which had run for 4.6 s when the first ended; the logs do not record it.
So the node served and was ready while its next demotion was already due. My first guess, that node 1 had never been promoted, was wrong.

**Fix.** A stall lasts until every operation that began before the last wait of over 7 s has finished. The node stays demoted and unready until then.

**What remains.** If a second root voter of three fails while the first is demoted, the group waits for it. The demoted node cannot replace it: the survivor might restart on an old disk, and the failed voter would not know of the commits without it.

**Cost.** A node returns up to 7 s later after a stall. One whose operations keep overlapping such stalls stays demoted.

**Tests.** `PartialFailureTest.nodeIsNotReadyBetweenOverlappingDiskStalls`. `DemotionTest.secondRootVoterFailsBeforeADemotedNodeReturns` is expected to fail.
