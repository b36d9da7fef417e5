# The source missed changes that left the catalog as it had been

**Found by** independent testers (models). In each case the evidence differed from the table for good, with a heartbeat.

| Trigger | Cause | What is now compared |
| --- | --- | --- |
| A partition is detached, changed and attached again; a concurrent detach stays pending | The oid and the publication's entry stay. | The `xmin` of each `pg_inherits` row up to the top |
| A table leaves a published schema and returns, or an ancestor leaves the publication | Only the leaf and the mapped table counted. | The entries of all ancestors, and the `xmin` of their `pg_depend` rows on the schema |
| A table is unlogged during a reload | A new file counted as a `TRUNCATE`. | The file, unless the publication names the table, which forbids `SET UNLOGGED` |
| A load drops the primary key, deletes duplicates and adds it again | The delete of one duplicate deleted the record. | The oldest unique constraint on the key |
| Two columns exchange their names, and back | The stream names columns, and has no numbers. | A column's index in the stream, if it was altered since the snapshot |
| DDL and rows commit together, and wait for a synchronous standby | The rows were written before a query could see the DDL. | Nothing new: each write waits until queries see its transactions. |

`SET LOGGED` and `VACUUM FULL` leave the same trace on a table without TOAST, so no finer rule was found. Naming each partition in the publication would make the application's `SET UNLOGGED` fail.
The slot's `catalog_xmin` was tried as the age of a column's last change, but a new slot inherits it from any older one.

**Cost.** A `TRUNCATE` or `VACUUM FULL` of a partition, or of a table that the publication does not name, takes a snapshot. So does a restart after both an `ALTER` of a mapped column and a rewrite since the last snapshot.
Rows arrive after the synchronous standby has them.

**Tests.** In `PostgresSourceTest`: `updateOutsideThePublicationCausesASnapshot`, `silentChangeCausesASnapshot`, `columnsThatExchangeTheirNamesTwiceCauseASnapshot`.
`SourceRecoveryTest.rowsOfACommitThatWaitsForAStandbyFollowTheCheckOfItsDdl`.
