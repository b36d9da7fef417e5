# N15: a node whose disk hung stayed ready and kept its votes

**Found by.** an independent tester (a model), on real processes.

**Symptom.** 25 s after one node's syncs had stopped returning, a restart of another node stopped the cluster.

**Cause.** A term change blocked the replica's thread in a sync, so it answered no position query. Heartbeats come from another thread, and only they counted.

**Fix.** `DiskOperations` times every write and sync of the process. A heartbeat carries the age of the oldest one, and the node counts as silent for that long. After 7 s it
is demoted and not ready, and it hands over its leaderships. It is promoted again when its disk returns.

**Same mistake.** A node that crashed every few seconds reset its silence with each start, and was never demoted. After a run that was never ready, heartbeats now count only
once the next run is ready or has lasted 7 s.

**Rejected.** Exiting: a process that waits for a disk may be unable to end, and a stall that passes would need a supervisor.

**Cost.** Two map operations for each write and sync, and one field in heartbeats.

**Test.** `DemotionTest.nodeWhoseDiskHangsIsDemotedAndNotReady`, `DemotionTest.nodeThatKeepsFailingToStartIsDemoted`, `DiskTest`.
