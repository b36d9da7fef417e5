# Failing keys stopped a Java client's other published keys

**Found by** an independent tester (a model), on real processes. It was a regression from [the priority of starved keys](publisher-starves-keys.md).

**Symptom.** While a full node refused 200 new keys, an existing key was not sent for 51 s, until the run ended, and its futures never completed.
During an outage, `flush` was still blocked after eight timeouts.

**Cause.** All other keys waited while the successor of a failed value was unfinished. Keys that keep failing always have such a successor, and fill the backlog themselves.
Each replacement of a waiting value restarts its timeout, so that wait had no end.

**Fix.** The priority is removed. A value again waits only for the previous value of its own key, which has a deadline.

**Rejected.** A limit on that wait. It must exceed the timeout to help a starved key, so it would lengthen every flush in an outage, and still delay healthy keys by a timeout.

**Cost.** On a link that is too slow for one value of each key within the timeout, some keys starve again.

**Test.** `WriteBacklogTest.keyWhoseValueWasRefusedDelaysNoOtherKey`.
