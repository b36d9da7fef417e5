# A cluster with 1,024 shards never became ready

**Found by** an independent tester (a model), with `--shards 1024` on three nodes that shared four cores.

**Symptom.** Every shard logged that it was "waiting for the log positions" of the other nodes, and the peer connections timed out again and again.

**Cause.** The periodic work of a replica did not depend on how many there were. Each ticked 20 times a second, and a waiting one queried both peers at every tick.
That is 20,000 ticks and up to 80,000 received messages a second on each node, and each wakes a thread. About 160 group threads were runnable at once, so the one I/O thread
got too little CPU time to deliver the replies.

With that corrected, the cluster became ready, but on cores that other processes used too it did not stay so. Three costs on the node loop were quadratic in the shard count:

- Each election broadcast a heartbeat, which describes every local replica.
- The receiver searched a list for each leadership of the previous heartbeat.
- Each new leader queued a task for each local leader.

The node loop was then silent for seconds, which caused further elections.

**Fix.** `TickInterval` grows by 50 ms for each 64 replicas, and with it the heartbeat interval and every timeout that counts ticks. The count is the maximum over the
nodes of the layout, because a follower's timeout must match its leader's heartbeats. Elections share a heartbeat and a task, and the search uses a set.

**Result.** On four cores of a busy machine, in one run: ready after 76 s, 25 s after the restart of one node, and 40 s after a restart of all. 200 defines succeeded after the start,
after the kill of a node, and after the restart of all.

**Cost.** None up to 64 replicas on each node; the default has at most 16. With 1,024, a replica that stops by itself, or a failed leadership transfer, stalls its shard for 16 s in place of 1 s.
Enough shards on few enough cores can still overload a node.

**Test.** `TickIntervalTest`. No test starts 1,024 shards, because their 12,000 threads would starve the tests beside it, and none covers the three quadratic costs.
