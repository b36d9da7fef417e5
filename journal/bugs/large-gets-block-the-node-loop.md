# Large `Get` calls stalled writes and caused elections

**Found by** an independent tester (a model), with 80 outstanding calls for 16,384 keys on each node.

**Symptom.** No call was refused. Another client's writes took up to 5.8 s, and the Raft terms rose by 11 in 40 s.

**Cause.** A `Get` was admitted only by its bytes, and all calls that shared a barrier round ran in one task of the node loop. `ScanEvidence` did the same.

**Fix.** After its barrier, a read of over 16 keys enters a `RequestQueue` whose cost is its keys and bytes (`EvidenceReadQueue`). One task runs a window of 8,192 keys and one further call.
The queue refuses by its delay, drops cancelled calls, and leaves a quarter of the request memory to others. Reads have no client id, so each power of two of their cost counts as one client.

**Not chosen.** A `Get` cannot be sliced, because it sees one revision. A window before the barrier would limit reads to one window for each round trip.

**Cost.** One more task for a read of over 16 keys. On four busy cores, the same load got 878 refusals beside 5,893 answers (5,580 before), and writes took up to 1.5 s.

**Tests.** `OverloadIsolationTest.concurrentLargeGetsYieldTheNodeLoop`, and `LongTaskTest.excessOfLargeGetsIsRefusedBesideSmallerOnes` and `cancelledGetIsNotRead`.
