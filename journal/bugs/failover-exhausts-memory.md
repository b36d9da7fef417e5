# A full node had no room for the indexes of a failover

**Found by** a developer (a model), on three real nodes with 128 MiB of direct memory, filled until a define was refused.

**Symptom.** With facts that read 100 records each, one node was killed and a second one restarted. 17,380 of 37,000 facts were still stale 100 s later. After the first node's return and the
loss of the third, a node exited with `OutOfMemoryError`. Without the restart, the runs passed with 30, 38 and 100 inputs.

**Cause.** Only a leader has a reverse index, which can be over half as large as its shard. A node was filled with a third of the indexes, and got up to eight of the nine.

**Fix.** A node expects the index of each shard that it follows, as far as those exceed 5% of a limit. The size of a new replica includes its index.

**Result.** The same run admitted 30,000 facts, and every storm ended.

**Not chosen.** A full node cannot decline a leadership, since it may be the only candidate.

**Cost.** A cluster holds fewer facts with wide closures: 19% in that run. A rebuild or a split waits for memory sooner.

**Left.** Buffers outside the tables have a reserve of only 4 MiB. During these storms, a node with 72 MiB of tables reported over 90%.

**Test.** `MemoryAdmissionTest.fullFollowerHasRoomForTheIndexOfALeader`.
