# A wait for a source ended without the caller's commit

**Found by** independent testers (models): after a failover, after a move of the database, and with `synchronous_commit = off`. The journal had recorded the same after `ATTACH PARTITION`.
In each case the wait succeeded, and the next lookup was VALID with the old value.

**Cause.** The wait compared two LSNs. The stored one could belong to another history, or have passed DDL that no query saw yet. The caller's could precede its asynchronous commit.

**Fix.** The wait is a barrier. The source probes the server's insert position every 50 ms, and notes the revision of its last acknowledged write. The write that reaches that position, after a check of the catalog, stores the revision
in the record `barrier`. A caller reads the version of `position`, and waits for a greater value, which only a probe after its call can have. If the insert position stays unflushed, the source commits a marker.

| Rejected option | Why |
| --- | --- |
| Document `pg_current_wal_insert_lsn()` | Existing programs stay wrong, and an idle server never flushes up to a position behind a page header. |
| Pass the timeline to the wait | It changes each caller, and a restored disk copy keeps the timeline. |
| Require the heartbeat | It outlives a failover by its time to live. |
| The caller writes a request record | A reader's token cannot. |

**Cost.** A wait now needs a running source, also for an old LSN. The source writes up to 20 revisions a second on an idle database, as it did on a busy one, and has a third connection.
With three nodes on 4 shared cores, the median of 100 waits was 38 to 59 ms in three runs, where a row of 0.6.0 was readable after 10 to 17 ms. An idle PostgreSQL used 2% of a core instead of at most 0.4%,
and a source that had just started about 20% instead of 9%. The SDKs of 0.6.0 still compare only the LSN.

A related find: an aborted `ALTER TABLE` counted as open DDL, and blocked waits until every older transaction had ended. The query now asks `pg_xact_status`.

**Tests.** `SourceRecoveryTest.waitDoesNotEndOnThePositionOfAnotherTimeline`, `waitCoversAnAsynchronousCommit`, `PostgresSourceTest.abortedDdlDelaysNoWaitBehindAnOlderTransaction`, `test_python_sources.py`.
