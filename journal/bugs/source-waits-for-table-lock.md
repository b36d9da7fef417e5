# A lock on one table stopped the whole source

**Found by** an independent tester (a model), on real processes.

**Symptom.** While a load held its `TRUNCATE` open, a new column on another table, or a restart, stopped all tables until that lock ended.

**Cause.** The source read the catalog through `pg_partition_tree` and `pg_publication_tables`, which lock every table that they list.

**Fix.** `PublishedRelations` derives both from the catalog's tables. It gave the same relations, columns and row filters as the view in 225 combinations of publications and tables on PostgreSQL 18.6, and in 150 on 15.18.

**Cost.** The source repeats PostgreSQL's rules for publications, which a later version may extend.

**Tests.** `SourceRecoveryTest.lockOnOneTableDelaysNeitherDdlOfAnotherNorARestart`. `PostgresSourceTest.alterThatCommitsDuringACatalogQueryDoesNotStopTheSource` relied on that lock to pause the source between two queries, and now locks a catalog.
