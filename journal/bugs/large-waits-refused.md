# Ordinary waits for large writes were refused

**Found by** an independent tester (a model). The [bound on running waits](unreserved-growth.md) had caused it before its release.

**Symptom.** With heaps of 256 MiB, 5 of 12 Python clients that each waited for a write of 10,000 keys got `RESOURCE_EXHAUSTED`.

**Cause.** A node refused each poll above its share, which was two such waits. The SDKs retry a refused poll for only 20 s.

**Fix.** `WaitBudget` queues such calls in FIFO order. While any are queued, a wait with stale facts yields after 100 ms, and any other after 500 ms.
A call that was queued gets those 500 ms even past its `wait_ms`, since a failure ends a wait only after 250 ms without a change.

**Rejected by reasoning.** A queued call that answers "not done" at its timeout would never start its wait in the shards. Its continuation could then reuse an older wait's candidates, and end early.
A query without keys needs no memory, but counts the failures of later writes, and waits for their repairs.

**Cost.** A queued call can return after its `wait_ms`, and the shards may collect its candidates again in each turn.

**Still open.** A second tester showed that about 30 of 100 concurrent waits for 16,000 keys outlast the SDKs' 20 s in that queue, with heaps of 256 MiB. `queuedWaitsAnswerSoonAfterTheirWaitTime` is expected to fail.

**Tests.** In `ConcurrentWaitsTest`: `waitsAboveTheirShareOfTheHeapAreQueuedAndAllEnd`, which replaces the test of the refusal, and `queuedWaitsForAFailedDependentEndInOneCall`.
