# A leader that keeps stalling gets no long hold

**Found by** a developer (a model), in a scenario test that models a saturated machine with pauses of the shard's thread. **It is open.**

**Symptom.** 20 quotes depended on 10 rates with 50 writes a second. The leader ran for 100 ms between pauses. With pauses of 0.9 s, no quote lacked a commit for over 10.9 s.
With pauses of 1.2 s, one lacked a commit for 58.7 s of 60 s, and no write was held for over 1.03 s. The timeouts of writes that [real nodes showed](r13-long-holds-under-backlog.md) did not occur.

**Probable cause.** The root leader drops a shard's request for a long hold after 1 s without a report.

**Not fixed.** A longer timeout would let a failed leader hold writes for longer, and would only move the threshold.

**Test.** `StarvationTest.everyQuoteCommitsUnderChurnOnASaturatedLeader` is expected to fail.
