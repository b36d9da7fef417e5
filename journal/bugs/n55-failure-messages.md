# N55: the failure messages of one bad value exhausted the heap

**Found by** an independent tester (a model). 250,000 facts failed with the same message of 2,000 characters, on a heap of 512 MiB.

**Cause.** Each attempt kept its own copy, and so did each request for a failed input.

**Fix.** `FailureMessages` stores each message of a leader once, with a reference count. Past 2 million characters of distinct messages, a further one is truncated to 120.

**Cost.** A hash lookup for each failure, and shorter messages past the limit.

**Test.** `FailureMessagesTest`, and `MemoryLeakTest.factsThatFailAlikeShareTheirMessage`.
