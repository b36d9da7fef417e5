# A slow function on a worker with one slot missed every hold

**Found by** an independent tester (a model), with real processes and the Python SDK.

**Symptom.** Under 50 writes a second, a function of 14 s never committed, and was reported as `TOO_SLOW`. One of 12 s took 48 s.

**Cause.** The holds of 16 s followed each other, and so did the runs. A run fits only if it starts soon after a publication, but the superseded run kept the only slot, so nothing aligned them.

**Fix.** A task that keeps missing waits for the end of the long hold, if a run like its last superseded one would end after it. The wait applies once, so one unusually slow run cannot starve the fact.

**First attempt.** It took the deadline from the key that had created the task, and checked only when a run of over 8 s ended. A second tester (a model) showed that it missed
facts that another key had made stale, new facts, and chains.

**Cost.** If the hold ends early, such a run starts up to 16 s later than it could have.

**Tests.** In `StarvationTest`: `slowFunctionWithOneSlotCommitsInTheSecondLongHold`, `slowFunctionWithOneSlotCommitsIfAnotherKeyMadeItStale` and `slowChainWithOneSlotCommits`.
