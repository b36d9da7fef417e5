# N46: an outage during its scan stopped `consumeFromCurrentState`

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a pause of 25 s, the consumer stopped with 98 of 300 facts.

**Cause.** The timeout of a page was fatal, and the iterator could not continue after an exception.

**Fix.** A scan's iterator reads a failed page again, and the consumer repeats it after a `RetryableException`.

**Cost.** During an outage, such a consumer waits without a limit, and reports nothing.

**Tests.** `NoticeConsumerTest.scanContinuesAfterItsPageHasTimedOut`.
