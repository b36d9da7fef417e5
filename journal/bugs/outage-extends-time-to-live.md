# An outage of the majority did not count toward a time to live

**Found by** an independent tester (a model), who checked the fix for stopped clusters. A rate of 15 s kept its quote VALID for 37 s.

**Cause.** A node continues the log's clock from the last entry's stamp, counting from that entry's commit. An entry from the start of an outage commits at its end, and so set the clock back.

**Fix.** An entry that arrives over 500 ms later than the same leader's previous entry predicts counts from the predicted time.
Always keeping the later clock was rejected: drift would accumulate, and a node whose clock is ahead of a later leader's would expire new records early.

**Cost and limits.** The prediction allows 1% for drift, so that part of the time between two entries is lost. An outage that delays a term's first entry needed [another fix](late-first-entry-extends-time-to-live.md).

**Test.** `ExpiryTest.outageOfTheMajorityCountsTowardATimeToLive`.
