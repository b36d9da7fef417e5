# A wait or a listing behind a wide total stopped other repairs

**Found by** an independent tester (a model): 30,000 facts read a total of 576,000 records.

**Symptom.** `put --wait` took 14 to 22 s, `dependents` did not end, and other shards' repairs stopped for up to 30 s.

**Cause.** After a match, `ClosureMatcher` forgot the segments that it had searched before it. Each dependent searched them again, and one task checked 1,024 dependents.

**Fix.** The search is depth-first, and keeps the result of every segment. With few keys it uses a binary search. A step of a wait or of a rollout's census ends after 16,384 entries,
and the next one resumes its stack. The steps of all waits of a shard take turns (`StepQueue`), and a node makes at most 20,000 polls a second. A listing with over 131,072 candidates scans the table instead of sorting them.

**Result.** `dependents` takes 2 s, with no election and no gap in repairs.

**Cost.** With 1,000 waits on nine shards, each polls every 450 ms instead of 50 ms.

**Tests.** `ClosureMatcherCostTest` and `LongTaskTest.dependentsBehindAWideTotalAreListedAndAwaited`.
