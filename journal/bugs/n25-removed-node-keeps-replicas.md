# N25: a node that was removed while paused kept replicas

**Found by.** an independent tester (a model), on real processes.

**Symptom.** The node exited with status 0, and left 1 to 4 directories in `groups/`.

**Cause.** The deletions were queued on the shard loops, and the server closed its replicas first.

**Fix.** `Member` reports its removal to the server only after each shard loop has run the tasks that it had.

**Cost.** None.

**Test.** `MoveTest.removedNodeDeletesItsReplicasBeforeItExits`, which pauses the shard loop, so that the race is always lost.
