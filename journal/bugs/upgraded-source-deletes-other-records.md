# The first start of an upgraded source deleted other clients' records

**Found by** an independent tester (a model), on real processes.

**Symptom.** One deployment replaced the source of 0.6.0 and added a table. The snapshot deleted another client's record under the new prefix, without `--snapshot`.

**Cause.** The state of 0.6.0 has no list of prefixes, so the source took all configured ones as its own.

**Fix.** That state has the oids of its tables and a hash of their mappings. `LegacyPrefixes` computes the hash as 0.6.0 did, for the configured tables with those oids. Only if it matches are their prefixes exempt from the check for other records.
The oids alone would miss a changed key template. A list of prefixes that `source remove` of 0.6.0 has left without a state exempts nothing either.

**Cost.** If a mapping or a mapped table's definition changes in the same deployment, or a table is removed, the source exits until it is started with `--snapshot`.

**Tests.** `SourceOwnershipTest.upgradeReplacesNoRecordsOfANewPrefix` and `listOfPrefixesWithoutAStateReplacesNoRecords`. `stateOfAnEarlierReleaseKeepsItsPrefixesAndCausesASnapshot` now stores a real hash in place of an arbitrary one.
One run with the source of 0.6.0 also covered partitions, a domain, an enum, a composite type and two mappings of one table.

**A changed test.** `PostgresSourceTest.instanceThatStartsAfterTheStateWasLostFencesAnOlderOne` imitated a restore by deleting only the state. The new instance now rightly refuses the rows that it does not own, so the test deletes them too. Its assertions are unchanged.
