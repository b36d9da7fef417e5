# Publishers queued superseded values without a bound

**Found by** an independent tester (a model).

**Symptom.** A feed was faster than its link or its cluster. The newest value of a key waited behind the values that it
had superseded, so it timed out or was refused, and the record kept an old value.

**Cause.** Both publishers sent each key every 10 ms, however much was unanswered. A sent value cannot be replaced, and
gRPC buffers without a limit. In Java, a write that had timed out also stayed in that buffer and was still transmitted.

**Fix.** Both SDKs measure their backlog. While it is full, a key's next value stays where a newer one replaces it, until
the previous one has finished. A held write is unanswered for seconds but must not slow the feed, so probes on the stream
tell how much the node has read. gRPC's flow control cannot tell that: its window and the socket buffers take megabytes.
Java keeps attempts outside gRPC while that buffers 1 MiB, and drops those that time out there.

**Cost.** One probe for each 64 KiB of writes. During a backlog, a hold can end with a value that is one round trip old.

**Tests.** `WriteBacklogTest`, `conformance/test_python_publisher.py`.
