# The Java publisher starved some keys on a slow link

**Found by** an independent tester (a model), on real processes.

**Symptom.** One value of each of 600 keys took 30 s on the link, and the timeout was 20 s. After 246 s, the values of 63 keys were older than 100 s, and still aging.

**Cause.** Every key always had a write in the pipeline. One that timed out unsent lost its position, and the key's next value joined the tail again.

**Fix.** During a backlog, the other keys wait until the values that follow a refused or unsent one have finished. No value was then older than 86 s in a run of 243 s.
Counting unknown outcomes as well did not help: on such a link nearly every write times out in a socket buffer, and still applies.

**Cost.** While a backlog lasts, a key whose writes keep being refused delays the other keys. A key with no next value at the time of its failure gets no priority.

**Test.** `WriteBacklogTest.otherKeysYieldTheBacklogToAKeyWhoseValueWasNotApplied`.
