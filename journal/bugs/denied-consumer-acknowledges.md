# A consumer that was denied still acknowledged notices

**Found by** an independent tester (a model), who checked the fix of a token's subscription prefix. The permitted consumer then never got those notices.

**Cause.** The prefix was checked only where a stream gets notices. An acknowledgement in the stream's first message was applied anyway, and HTTP checked only the subscription's name.

**Fix.** The shard checks the prefix for each acknowledgement. Over HTTP, a token acknowledges only for a stream whose token has no wider prefixes.

**Cost.** A limited token gets 409 for the stream of an unlimited one, also if the subscription is within its prefix.

**Test.** `TokenLimitsTest.tokenAcknowledgesNoNoticeOutsideItsPrefix`.
