# Reads of evidence lost, and then took, the reserve of light clients

**Found by** an independent tester (a model) on real processes. A reviewer (a model) found the regression of the first fix by reading.

**Symptom.** While writers filled their three quarters of a node's limit of unfinished requests, a light client's `Get` of 20 keys and its `ScanEvidence` got `OVERLOADED`.

**Cause.** A read has no client id, so every read of over 16 keys counted as that of a client with a backlog.

**What failed.** The first fix asked the queue whether the read's size class had a backlog. A read enters that queue only after its barrier, so during a slow barrier large reads could take the whole reserve.

**Fix.** `EvidenceReadQueue` counts each read from its arrival. It leaves the reserve to others if its size class has an unfinished read, and all unfinished reads have 8,192 keys.

**Cost.** Two updates of a counter for each such read.

**Tests.** In `OverloadIsolationTest`: `lightReaderIsServedWhileAWriterFillsItsShareOfTheRequests` and `lightWriterIsServedWhileLargeReadsWaitForTheirBarrier`.
