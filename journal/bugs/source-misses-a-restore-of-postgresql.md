# The source missed a restore of PostgreSQL from a disk copy

**Found by** an independent tester (a model). After the restore, the server wrote more WAL than it had lost. The source kept the undone rows and skipped the new ones below its LSN, with a heartbeat.

**Cause.** A copy of the data directory has the same system identifier, timeline and slot. The source compared only those, and the LSN.

**Fix.** The position is now the commit record of the last transaction that factd has, with its id and commit time. The slot is confirmed only up to that record, so each stream
starts with that transaction again. Any other first transaction, or a keepalive past it, causes a snapshot. The source commits a logical decoding message every 10 s, so that the slot of idle tables advances.

| Rejected option | Why |
| --- | --- |
| Check only a marker of the source | A copy from after the marker has it, and lacks later transactions. |
| Trust a slot that is confirmed past the last commit, and write no markers | It accepts a newer copy of another history, as when a second restore corrects the first. |

**Cost.** One transaction every 10 s in PostgreSQL, and a restart decodes the last transaction again. The record `commit` is new, and `state` keeps its format. A state of 0.6.0 causes one snapshot.
Since the slot trails by one commit, the source must not be a synchronous standby, and refuses a `synchronous_standby_names` that could select it by `*`.
At first it checked that only at its start, and a tester blocked the application's commits with a reload. Each probe now checks it.

**Tests.** `SourceRecoveryTest.restoredDataDirectoryCausesASnapshot`, `crashAndRestartsCauseNoSnapshot`, `slotOfIdleTablesAdvances`.
