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

**What remains.** A commit from before the source's claim, or of 0.6.0, lacks the entry until it is computed again. Making every absent read stale at a claim would fix that, at the cost of
a scan of all facts and of needless STALE answers. It was not built; `GuardTest.guardOfASourceBlocksAnEarlierReaderOfAnAbsentKey` is expected to fail.

**Tests.** `GuardTest.guardOfASourceBlocksTheReadersOfAbsentKeys` and `SourceRecoveryTest.guardMakesAReaderOfOnlyAbsentKeysStale`. Both failed without the fix.
