# The garbage of retries kept results from committing

**Found by** a developer (a model), on three real nodes whose heaps of 512 MiB were filled with values of 20 KB.

**Symptom.** After a failover, 493 facts were still STALE 100 s after a write. 96,000 results had been rejected, although no node reported the level of 80%.

**Cause,** from the code. A record on the heap needs an admission for each byte that it gains, as from a longer version. Unconfirmed bytes delayed that, and the retries kept producing such garbage.

**Fix.** Below their level, values and results may always add 1/16,384 of the limit until the next reports.

**Result.** All storms ended in the next run. The stall had shown in one of two runs.

**Cost.** If the unconfirmed bytes are live, the heap grows by up to 0.2% before they are confirmed.

**Test.** `HeapAdmissionTest.resultsGrowSlowlyWhileGarbageFillsTheHeap`.
