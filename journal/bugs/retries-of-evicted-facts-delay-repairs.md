# Retries of evicted facts delayed the repairs of healthy facts

**Found by** an independent tester (a model), with real processes.

**Symptom.** While more facts were FAILED than the task limit, other repairs of their function took many seconds.

**Cause.** The periodic pass replaced every FAILED task by a queued one. A new change then found no task to evict, and had to wait for the next pass.

**Fix.** A pass or a scan evicts only while the shard has few active tasks. Only a change or a lookup evicts a shard's last few inactive tasks.

**Failed attempt.** At first a queued retry counted as active. Retries have a small share of the workers, so they then kept the pass from reaching facts that had not run at all. They are now evictable.

**Cost.** At the limit, a pass keeps at most a sixteenth of the shard's share of tasks active.

**Tests.** `TaskWindowTest.retriesOfReleasedFactsDoNotDelayOtherFactsOfTheFunction` and `retriesDoNotDelayTheFirstFailureOfFactsWithoutATask`.
