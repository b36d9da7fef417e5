# A Java feed went on timing out after an outage

**Found by** an independent tester (a model), with conditional writes. Their chains make it worse, but any call of the Java SDK could have it.

**Symptom.** After a partition of 15 s, 5,000 atomic writes a second with a timeout of 5 s still almost all timed out 35 s later, on a busy machine.

**Cause.** The first guess was that hedges use up the retry budget. Traces of the pipeline showed few hedges, and two other causes.

- The send queue and the retry queue are served oldest first. After an outage their delay equals the timeout, so each call was sent with a few
  milliseconds left. No answer came in time, and only answers grow the send window, fill the budget and start the shedding of excess calls.
  The send queue stayed like that for as long as the feed ran, once refusals had shrunk its window.
- A retry that was held back because it could only turn a refusal into an unknown outcome still took its token. The oldest retries are all of that kind.

**Fix.** Only a retry that is sent takes a token. When an attempt that was sent in the second half of its timeout times out on a responsive node,
the pipeline sets a margin of twice the time that it had, plus 100 ms. For one timeout, a call with less left gets no room in the window,
and no token while tokens are short. A fixed margin would have cut every long burst short, and newest first would break the order of writes.

Python has neither queue: each call has its own thread, and the publisher keeps only the latest value.

**Cost.** While a margin is set, a queued call can fail as retryable up to half of its timeout early.

**Test.** `FeedRecoveryTest`. The same rule for hedges has no test.
