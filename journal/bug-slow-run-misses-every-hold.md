# A slow function on a worker with one slot missed every hold

**Found by** an independent tester (a model), with real processes and the Python SDK.

**Symptom.** Under 50 writes a second, a function of 14 s never committed, and was reported as `TOO_SLOW`. One of 12 s took 48 s.

**Cause.** The holds of 16 s followed each other, and so did the runs. A run fits only if it starts soon after a publication, but the superseded run kept the only slot, so nothing aligned them.

**Fix.** After a superseded run of 8 to 16 s, the task waits for the announced publication if an equal run would end after it. The wait applies once, so one unusually slow run cannot starve the fact.

**Cost.** If the hold ends early or grows, such a run starts up to 16 s later than it could have.

**Test.** `StarvationTest.slowFunctionWithOneSlotCommitsInTheSecondLongHold`.
