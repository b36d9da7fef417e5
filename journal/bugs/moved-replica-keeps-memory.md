# A node kept the memory of replicas that had moved away

**Found by** an independent tester (a model).

**Symptom.** `node add` did not end a memory shortage. A node that had two of its six shards left still had six stores on its heap.

**Cause.** `RaftHost` kept a stopped group until it was opened again, and off-heap tables are freed only once they are unreachable.

**Fix.** The host forgets a group when its files are released. There is no cost.

**Test.** `DestroyedReplicaTest`.
