# A blocked batch read lost sight of its other inputs

**Found by** an independent tester (a model), with real processes.

**Symptom.** A basket read a blocked quote and a VALID one at once. The VALID one was deleted later, and the basket was never withdrawn. Also, nothing knew the keys of such a run, so after
an election a failed basket without a worker blocked every wait.

**Cause.** A parked run recorded only the inputs that it lacked, and its wait ignored an input once that had arrived.

**Fix.** While a batch read is blocked, `BlockedBatches` adds the closures of its VALID inputs to the reverse index. An input that becomes stale joins the wait again, which reports it if it is undefined.
Once each input is VALID, FAILED or blocked, the run's keys are known, and are logged like those of any failed run.

**Option not taken.** Adding those closures to the attempt is shorter. But each change of any other input would then clear the failure and run the function again, so under churn a failed basket would mostly be STALE.

**Cost.** A blocked batch read takes memory for those keys, and is checked again when one of them changes. If its hints are evicted before it is blocked, only its first four missing inputs are watched.

**Tests.** The three tests of `WithdrawalTest` that call `assertBatchReaderIsWithdrawn`, `WaitCoverageTest.failedBatchReadBlocksOnlyTheWaitsForItsInputsAfterAnElection` and `failedBatchReaderIsNotRunAgainWhenAValidInputChanges`.
