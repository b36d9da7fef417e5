# R6: waits missed facts whose dependencies the leader did not know

**Found by** the authors (models), who had documented it as a limit.

**Symptom.** Just after an election, or behind a failed input with more than 256 keys, a wait could be done while a never-committed dependent was
STALE. An input's segments were not passed on at all, so 41 evidence records sufficed.

**Cause.** What unsuccessful runs read is only in the leader's memory, and the list that an input passes on was cut without a trace.

**Fix.** Dependence has a third value, UNKNOWN. A wait covers such a fact until it is VALID, FAILED or blocked by an input, and a listing flags it.
The list includes segments, and says when it is cut.

| Option | Verdict |
| --- | --- |
| A new leader waits for every fact without a value | One fact with a misspelled function would block all waits after any election. |
| It leaves out those without a worker | After a restart of the cluster, no fact has a worker for a moment. |
| **It leaves out those that also never failed** | Chosen. The first failure, or park on an undefined input, sets the record's stale mark, which had no meaning before a commit. |
| Count an UNKNOWN fact that is FAILED as a failed dependent | One failure behind a wide input would fail every wait. The input that really read the key is counted anyway. |
| Pass on all keys | A storm of failures would copy a wide closure for every fact. |

**Cost.** One log write at the first failure of a fact without a commit. After an election, a wait lasts until the shard's facts without a value have
run again, and a withdrawn or failed fact without a worker blocks it. `ListedFact` has the new field `is_dependence_unknown`. A wait beside an
UNKNOWN, FAILED fact takes at least 250 ms.

**Test.** `WaitCoverageTest.newLeaderWaitsForFactsWhoseReadsItLacks`, `waitCoversFactBehindFailedInputWithManyKeys` and
`factIsDependentThroughTheSegmentOfAFailedRun`.

**What a second tester (a model) found.** A pass skipped a fact that had been UNKNOWN and was FAILED again, although it had run in between. It now
reads them all (`undeterminedFactCountsAsFailedOnceItHasFailedOnTheKey`). The tester also showed that the blocked waits above lasted for as long as a
retired function's facts existed. [A later fix](waits-blocked-after-election.md) logs each failed run's keys.
