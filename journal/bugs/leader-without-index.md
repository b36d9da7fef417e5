# A restarted leader found stale facts only as its index grew

**Symptom.** A benchmark on six servers killed a zone just after another node's restart. That node was ready, had to lead four shards, and two storms took 73 and 88 s.
The backlog metric showed only the facts that had been found.

**Cause.** A replica started its reverse index once it had caught up. One pass added the postings and checked each record against the evidence, 64 facts in each turn of a busy loop.

**Fix.** The threads that load the snapshots now build the postings while the node waits for the evidence, and the replay of the log maintains them. The replica then searches only the keys that changed after the logged repaired revision.
[index-at-the-limits.md](../index-at-the-limits.md) has the design, and what remains for a replica that got its snapshot from a peer.

**Tests.** `ElectionScanTest.restartedLeaderFindsAStaleFactAsSoonAsItIsReady` was an expected failure, and its scenario is unchanged. The simulation now preloads snapshots as a real node does.
`ReplicaIndexTest` restarts the index at random points of its build, and `SnapshotPreloadTest` covers the threads.
