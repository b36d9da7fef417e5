# Past the task limit, deep chains leave most slots idle

**Found by** an independent tester (a model), on a real node. **It is open.**

**Symptom.** On a heap of 256 MiB, 300,000 new facts in chains of 1,000 slowed to under 30 commits a second. In the simulation, 1,600 facts in chains of 100 took 9.7 s with a limit of 256 tasks,
and 2.7 s without one. In chains of 4 they took 2.2 s either way.

**Cause.** A pass starts facts in the order of the table, so mostly in the middle of a chain. Each requests all its stale predecessors, whose waiting tasks fill the limit. Only one task of each chain can run:
six samples showed 1 to 5 leases on 16 slots.

**Not fixed.** A pass would have to skip the facts whose inputs are stale, and find each again when its input commits. That is a redesign of the passes, for a delay that more heap avoids.

**Test.** `SlowInputWindowTest.deepChainsBeyondTheWindowTakeAtMostTwiceAsLong` is expected to fail.
