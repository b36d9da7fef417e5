# `backup create` blocked its own retries, hung, or ran out of memory

**Found by** models that tested the command or read its code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every retry got "another backup is in progress". | A cancelled capture kept its group's scratch file until it had written all of it. | Each write of the scratch file checks for the cancellation. | `CancelledCaptureTest` |
| It hung beside a hung disk on an idle cluster. | Only the operations of logs and snapshots were timed, so the node reported no stalled disk. | The operations of the scratch file are timed too. The node then gives up its leaderships, and the retry uses the others. | `FailedNodeTest.backupOfAnIdleClusterLeavesOutANodeWhoseScratchFileHangs` |
| `OutOfMemoryError` with evidence of over a quarter of the host's memory. | The verification loaded the evidence, under the JVM's default limit of direct memory. | `create` and `verify` decode the rows without keeping them. The commands have a node's memory limits. | `BackupMemoryTest` |

**Rejected.** A deadline for the whole download, because a large backup may take any time. A timeout of the one call, because its retry would go to the same leader.

**Cost.** `restore` decodes the root capture twice. A scratch write that blocks counts against the node's health, like a write of its log.
