# N93: time in a worker's queue counted toward the function's timeout

**Found by** two independent testers (models). With 24 shards, one slot, a function of 60 ms and a timeout of 600 ms, healthy facts became FAILED.

**Cause.** The leader and both SDKs counted from the grant, and each shard may always grant one lease.

**Fix.** The SDKs count from the start of the run, and report it with the next heartbeat (`reports_starts`). The leader counts from that
report, and rejects a result whose own compute time reaches the timeout. A crash can come before the report, so the first lost lease of a
fact always counts. Later leases need a confirmed start, and count only if they have one.

**Options not taken.** Releasing a lease that cannot finish in time still takes the queue's time from the function. Leaving the timeout to the
worker would let a faulty worker keep a lease for ever. Confirming every start would add a round trip to each run.

**Cost.** Three protocol fields, and one round trip for a run after a lost lease. A worker that does not set `reports_starts`, such as one of 0.4.0, keeps the old timeout.

**Failed attempt.** The Java worker first refused to defer a read after it had reported the start, which made `rerunThreshold` depend on the
timing of its tick. It now reports a run only when it is past that threshold.

**Tests.** `RunStartTest`, `WorkerTest.timeoutStartsWithTheRunAfterItsConfirmation` and `reportsTheStartOfARun`, and `conformance/test_python_dispatcher.py`.
