# Polls of many large writes exhausted the heap

**Found by** an independent tester (a model).

**Symptom.** One client polled 200 writes of 16,384 keys in turn. After about 90 calls with `is_continuation`, two of three nodes with a heap of 256 MiB exited.

**Cause.** A shard checked the total of its followed writes only at a wait's first call, but a continuation also creates an entry. The check also spared every write of the last second, so only the rate of calls bounded the total.

**Fix.** Every new large entry causes the check. Above twice the share of running waits, the shard evicts the least recently used writes, but keeps one for each node and those with a running pass.

**Cost.** An evicted write's next poll collects its candidates again, as after an election.

**Test.** `ConcurrentWaitsTest.shardBoundsTheKeysOfShortContinuations`.
