# N84: a listing of STALE facts omitted those with a pending commit

**Found by** an independent tester (a model).

**Symptom.** `list --status stale` was empty while 20 facts were STALE before and after it.

**Cause.** The listing skipped facts without a task, and a task ends when its commit is written, before it applies.

**Fix.** A fact with a pending write stays a candidate.

**Cost.** One hash table probe for each candidate.

**Test.** `ListingCompletenessTest.factWithPendingCommitIsListedAsStaleOrIsValid`.
