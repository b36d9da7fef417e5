# A retry after a million writes of other clients had an unknown outcome

**Found by** a developer (a model), from the capacity of the history.

**Symptom.** With 250,000 writes a second from clients with one write in flight, the history covered 4 s. A retry after a failover got `HISTORY_EXPIRED`.

**Cause.** Only consecutive writes of one client share an entry of the ring. After an eviction, a node could tell neither a retry's result, nor that the write had never applied.

**Fix.** From feature level 1, the replicated state keeps the highest sequence of the last 65,536 clients, with its result (`LastWrites`). That sequence gets its result, and a higher one is new.
A lower one depends on the ring, as before; such a client has several writes in flight.

**Cost.** One update of a map for each write, and up to 6 MB of heap and 2.6 MB of a snapshot.

**Tests.** `RetryHistorySpanTest`, and `WriteHistoryTest.lastWriteOfAClientOutlastsTheRing` and `writeOfAnEvictedOrUntrackedClientExpires`.
