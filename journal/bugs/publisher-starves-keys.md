# The Java publisher starved some keys on a slow link

**Found by** an independent tester (a model), on real processes.

**Symptom.** One value of each of 600 keys took 30 s on the link, and the timeout was 20 s. After 246 s, the values of 63 keys were older than 100 s, and still aging.

**Cause.** Every key always had a write in the pipeline. One that timed out unsent lost its position, and the key's next value joined the tail again.

**Tried, and undone.** During a backlog, the other keys waited until the values that follow a refused or unsent one had finished. No value was then older than 86 s in a run of 243 s.
Counting unknown outcomes as well did not help: on such a link nearly every write times out in a socket buffer, and still applies.
That priority [stopped healthy keys without an error](publisher-priority-blocks-keys.md), which is worse than this bug, whose values fail visibly.

**Fix.** The send queue is ordered by each write's offset in the backlog, and a key's next value takes over the offset of one that has failed without being sent. A refused value
was sent, so its key gets no priority, and no key waits for more than one value of each other key.

**Test.** `WriteBacklogTest.keyKeepsItsQueuePositionWhenItsValueTimesOutUnsent`. The run on a real slow link was not repeated.
