# Past the task limit, every pass could skip the same stale facts

**Found by** the simulation: seed 94007739 stalled in its run with a small heap.

**Symptom.** One fact stayed STALE for 1,000 simulated seconds without a lease, while failing facts of three functions got about 130 leases a second.

**Causes.**
1. A pass pauses at a fact without room, but skips it if another function has skipped facts and a reserve. Each pass begins at the table's start, so failing facts
   before that fact took its function's room again. The fact was skipped in 10 of 14 passes.
2. A reader without room for its wait ends, which starts another pass at once. Its request gives an evicted failing input a new task, which has no backoff.
   Those runs keep the shard full, so a healthy fact may also lack room for its wait in every pass.

**Fix, of the first cause.** A skip starts a second, strict pass. It never skips a fact, and gets free room first.
In the test's scenario, 22 of 60 healthy facts had no value after 600 s. Now all have one after 5 s.

**Failed attempt.** A queue of 256 skipped facts, which got room before the pass, made the seed pass. It refilled at the same positions, so 12 of the 60 facts still starved.

**What remains.** The second cause: one failing input of 20 readers ran 730 times in a minute. The seed now passes, but any change shifts its schedule.
With the fix switched on only 100, 300 or 600 s into the stalled term, it stalled in two of the three runs. A fix needs a backoff that outlives a task, and was not tried.
1,000 other seeds with a small heap passed with and without the fix.

**Cost.** Past the limit, a pass that skips facts can cost a second scan of the table.

**Tests.** In `TaskWindowTest`: `factsAmongFailingOnesAreRepairedWhileAnotherFunctionKeepsGoingStale`, and the expected failure `failedInputKeepsItsBackoffWhileItsReadersExceedTheWindow`.
