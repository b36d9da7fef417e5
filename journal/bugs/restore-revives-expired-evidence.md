# T33 and K25: a start or a restore revived expired evidence

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a restore, a quote was VALID from a rate and a source's heartbeat whose time to live had ended long before. A restart of all nodes did the same.

**Cause.** The log's clock continued from the last entry's stamp, and only monotonic clocks advanced it.

**Fix.** A leader that has seen no entry of a running leader since its start adds the wall-clock time since the last entry. Snapshots store that entry's
time, and the manifest supplies it for a backup of 0.6.0. A started node counts as caught up only when it has an entry of a running leader, and no record that
was due at that entry. So no barrier passes earlier, on any node.

Using the wall clock at every election was rejected: a leader whose clock is ahead would delete live records. Deleting the records in `backup restore` misses
the time until the first start, and a plain restart.

**Cost.** A start waits for the overdue expiries, and a wall clock that is ahead at the start of the whole cluster expires records early. The snapshot's header has
one more field, which 0.6.0 ignores. The downtime is not counted if a snapshot of 0.6.0 has no entry after it.

**Tests.** `ExpiryTest.noLookupAfterAStartSeesARecordThatExpiredDuringTheStop` and `restartedLeaderWithAFastWallClockExpiresNothingEarly`, and
`DataDirectoryCompatibilityTest.restoreExpiresTheRecordsThatFellDueInTheBackup`.
