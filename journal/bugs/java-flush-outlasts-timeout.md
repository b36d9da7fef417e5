# Java's `flush` outlasted its timeout while the feed continued

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a timeout of 3 s, a paused node and a running feed, `flush` took 6 s. Python's took 3 s.

**Cause.** During a backlog, a value waits for the previous write of its key. Each replacement shares its future and starts a new timeout, and `flush` had no timeout of its own.

**Fix.** As in Python, a flush throws an unknown outcome if a value that was replaced during its wait is unfinished at the timeout. It still waits for the other values, whose outcome may be definite.
Keeping the first value's deadline was rejected: the newest value would be sent with almost no time left.

**Another publisher (K90).** Its replacement has its own timeout, and was not detected at first. At the timeout, a flush now asks all publishers of the client. `SharedValueFlushTest` shows it.

**Cost.** A flush that would have succeeded within its second timeout now throws. One clock read and one small object for each value.

**Test.** `WriteBacklogTest.replacementOfAWaitingValueDoesNotExtendAFlush`.
