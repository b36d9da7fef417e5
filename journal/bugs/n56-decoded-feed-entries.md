# N56: overwriting small records filled the heap

**Found by** an independent tester (a model). The 65th write of the same 16,384 records of 4 bytes exhausted a heap of 256 MiB.

**Cause.** `EvidenceFeed` retained 32 MiB of payloads for its peers, each with its decoded entry, which is about ten times as large. A replay also
decoded a whole batch of 16 MiB before it applied the first entry.

**Fix.** A retained entry has only its payload, and at most four unstable entries keep their decoded writes.

**Cost.** An entry that arrives behind four unstable ones is decoded twice.

**Test.** `EvidenceFeedTest.retainsOnlyThePayloadsOfAppliedEntries`.
