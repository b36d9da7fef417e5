# Redefinitions bypassed the task limit

**Found by** an independent tester (a model), with real processes.

**Symptom.** 800,000 facts were redefined while their worker was stopped. A node with a heap of 256 MiB reached 600,000 tasks, and exited with `OutOfMemoryError`.

**Cause.** Every new definition got a task. `max-stale-facts` bounds those of defines, but a redefinition is a write of the root log.

**Fix.** A redefinition passes the task limit like any other change. A pass cannot find a definition that has not applied, so the shard counts as having skipped facts until then, and starts another pass.

**Result.** The tasks stop at about 230,000. The node survived five of six runs of the tester's script. In the other, it ran out of heap after 792,000 redefinitions.
About 135 MB are live by then. The largest arrays, of 20 MiB together, belong to the queue of rows that wait for a sweep, which takes 16 bytes for each redefinition and doubles as it grows.
[A later entry](changed-keys-exhaust-heap.md) has the cause.

**Cost.** None below the limit.

**Test.** `TaskWindowTest.redefinitionsStayWithinTheWindow`.
