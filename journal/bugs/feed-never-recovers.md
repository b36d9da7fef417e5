# After one failed atomic write, a feed timed out for ever

**Found by** an independent tester (a model), on real processes. It was a regression from [the ordering of overlapping writes](review-sdk-4-writes-not-coalesced.md).

**Symptom.** After a refused write or a long outage, every later `putAll` of a feed timed out, on a healthy cluster.

**Cause.** The feed is one chain. A write was freed from its failed predecessor only by a retry after 2 s. By then it had one feed interval left, so it
timed out too, and so did each successor in turn.

**Fix.** Both SDKs send a write again as soon as a write that it names has failed, and the node replaces its pending attempt. After an outage that
is not enough in Java, whose backlog can expire faster than the retry budget resends it. So a timeout also fails the successors that have less time
left than that timeout, and the next write starts a new chain. Python has one write for each thread, and no retry budget.

**Cost.** When an atomic write times out in Java, the later writes of its chain fail before their own deadlines, most with an unknown outcome.
A Python publisher's value still waits 2 s for a failed predecessor, unless a newer value replaces it.

**Tests.** `WritePredecessorsTest`, `WriteOrderTest.attemptWithoutAFailedPreviousWriteReplacesThePendingOne`, and
`test_write_is_sent_again_when_the_write_that_it_names_is_refused` in `conformance/test_sdk_faults.py`.
