# K19: a reader of absent keys stayed VALID during a snapshot

**Found by** the developers (models), who had documented it. `SourceRecoveryTest` showed it with PostgreSQL and real nodes.

**Symptom.** A fact had read a key without a row. The row was inserted while the source was down, and the fact stayed VALID under the guard of the next snapshot.

**Cause.** A snapshot makes its readers stale by rewriting the stored records. An absent key has no record, and closures hold only hashes, so nothing can list the absent keys of a prefix that were read.

**Fix.** The read of an absent key that a source owns also depends on the guard record of the owned prefix (`SourceAbsence`). Putting the guard then makes the reader and its dependents stale in the same revision.
An early cutoff makes it VALID again without a run. The entry is an ordinary one, so no format changes, and neither does the source.

| Rejected option | Why |
| --- | --- |
| One record on which every absent read depends | Each snapshot and `TRUNCATE` would make the readers of all absent keys stale, and clusters without a source would pay for the entry. |
| The source writes each absent key that was read | It needs a scan of all facts, which a limited token cannot see. |

**Cost.** One closure entry, of about 10 bytes, for each owned prefix in which a fact or its inputs read an absent key. `explain` lists the guard key. Other reads test one more flag.

**Second fix.** A commit from before the source's claim, or of 0.6.0, lacks that entry. The first claim of a prefix now counts as a delete of every absent key: `EvidenceTable.getVersion` returns at least its revision
for them. Every replica then checks all its facts, and an early cutoff adds the entry. `upgrade finalize` counts as a claim if a prefix has an owner, and so does the restore of a backup from before it, which a tester (a model) found missing. A record that only claims change, in the closure of every absent read,
would need no pass, but would miss the commits of 0.6.0.

**Its cost.** Once for each claim: a pass over all facts, and a STALE interval and an unchanged notice for each dependent of any absent key, in any prefix. A failed fact that read one runs again.
Until its next commit, the check of an older fact reads the version of each evidence key, without the filter of recent changes. The root snapshot has a new field, which is 0 below feature level 1.

**Tests.** `GuardTest.guardOfASourceBlocksTheReadersOfAbsentKeys` and `SourceRecoveryTest.guardMakesAReaderOfOnlyAbsentKeysStale`. Both failed without the fix.
For the second fix: `GuardTest.guardOfASourceBlocksAnEarlierReaderOfAnAbsentKey`, `claimOfAPrefixCommitsOnlyTheReadersOfAbsentKeysAgain` and `RootStateTest.claimBelowFeatureLevelOneCountsWhenTheLevelRises`.
