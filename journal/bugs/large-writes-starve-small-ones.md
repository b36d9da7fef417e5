# Large writes starved a feed of small ones

**Found by** an independent tester (a model), on real processes.

**Symptom.** Twenty clients with one write of 1 MB in flight each saturated the root log. A feed of 2,000 small writes a second got 270 a second, and then none. Defines timed out. Release 0.6.0 served both.

**Cause.** `FairQueue` let a client with any credit dequeue an item of any size, and forgot the debt when the client's queue became empty. A client with one write in flight thus got 1 MB in each round, and one with a queue 4 KiB.

**Fix.** An item waits until its client's credit covers it, as in standard deficit round robin. In the tester's case, the slowest write of the feed took 1.6 s and the slowest define 1.7 s (one run).

**Cost.** Under a backlog, a large write takes one rotation of the ring for each 4 KiB.

**Test.** `FairQueueTest`.
