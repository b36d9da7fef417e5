# The source hung, or repeated its work for ever

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A backfill of 260,000 rows, or one oversized value, ended it at every start. | It waited for an operator's `--snapshot`. | It takes the snapshot itself. Only a row that is still too large stops it. |
| It hung on a half-open connection. | The snapshot and the stream had no timeout, and the probes ran on the blocked thread. | Each query has a timeout. A monitor with its own connection closes a stream whose sender is gone. |
| A long `TRUNCATE` started again without end. | No status reached the server within `wal_sender_timeout`. | The monitor sends it. |
| No snapshot finished. | The server's `transaction_timeout` or `lock_timeout` ended it. | The source sets all timeouts of its sessions. |
| Old values stayed VALID while the new slot waited for an unrelated transaction. | The guards followed the slot. | Guards, position and heartbeat come first. |
| It retried without a password for ever. | The driver reports that as 08004. | That state is permanent. |

A silent server may be scanning, or waiting for a transaction, so a snapshot's timeout doubles each time that it expires.

A socket timeout on the stream does not work: pgjdbc reports it as "no message", also within a message, and then reads the rest as the next one. `wal_sender_timeout = 0` would let a paused source block the server's shutdown.
Closing a TLS socket waits for one more timeout, which first doubled each delay.

**Cost.** Two threads and one connection. The readers are STALE during the snapshot after an oversized transaction, and while a slot waits.

**Tests.** In `SourceRecoveryTest`: `connectionThatGoesSilentWithinARowIsReplaced`, `streamOfABusySourceOutlastsTheSenderTimeout`, `snapshotOutlastsTheServersTransactionTimeout`, `creationOfTheSlotOutlastsTheServersLockTimeout`, `snapshotThatWaitsForATransactionHasItsGuardAndNoHeartbeat`.
In `PostgresSourceTest`: `largeTransactionIsOneRevisionAndALargerOneCausesASnapshot`, `oversizedValueStopsTheSourceOnlyWhileItsRowHasIt`, `missingPasswordStopsTheSource`.
