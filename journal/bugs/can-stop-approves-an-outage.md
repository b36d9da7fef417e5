# `node can-stop` approved stops that caused an outage

**Found by** an independent tester (a model): case 1 on real processes, and case 2 by reading. Case 3 was recorded with [the design](../root-voters.md).

| Case | Cause | Fix |
| --- | --- | --- |
| 1. The node relayed between the other two. No write succeeded after its stop. | The command counted ready nodes, and the status had no links. | The status lists relayed peers. A group needs one voter that reaches a majority, directly or through a node that keeps running. The count of losable nodes uses the same rule. |
| 2. The nodes hosted the new shard of a split. | The topology had only routed shards. | It has `pending_shard`. |
| 3. Two callers got approval for different nodes. | The command only read. | It reserves its nodes, and then reads all statuses again, so at least one of two callers sees the other's reservation. |

A reservation is in the memory of the node that will stop. The stop thus ends it, and the manual's restart loop needs no release.

The first fix tolerated UNIMPLEMENTED from a node of 0.6.0, but the client turns that status into UNAVAILABLE, so the command failed in a rolling upgrade.
An independent tester (a model) found that. The command now skips a node whose status shows that release.

`CanStopTest` then failed once in CI, about a second after its fault. It waited for a log line that a node also writes when it uses a relay just after its start, so it probably asked before any node had noticed the fault.
That run's logs were not kept. The test now waits for the status. The status also lists a silent link while no relay answers, since routing is direct then.

**Rejected.** A reservation in the layout. It needs a new log entry, a release after the restart, and a root leader.

**Cost.** An approval without a stop blocks the approval of other nodes for 60 s; `--dry-run` reserves nothing. Two simultaneous callers may both be refused.
A token without the admin role, and a node of 0.6.0, reserve nothing. A broken link that carries no traffic is not known.

**Tests.** `CanStopTest`, `CanStopOldNodeTest`, `FaultToleranceTest` and `StopReservationsTest`.
