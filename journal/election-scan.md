# Finding stale facts after an election

A new leader reads its whole shard to build the reverse index. With 400 million facts on 24 servers, facts stayed stale for up to 209 s.

There are two candidates: a reverse index with stale marks on every replica, or a scan of packed closures at memory speed.
`experiments/election-scan` compares them. Its results are not recorded yet.

`ReplicaIndex` implements the first candidate, and the product does not use it yet. The remaining steps are to record the comparison,
to maintain the index when entries apply, and to replace the scan in `StaleFinder`.
