# Past the task limit, a failure spreads slowly through long chains

**Found by** a developer (a model), in the simulation with a small heap. **It is open.**

**Symptom.** With 32 to 128 tasks for each shard, 17 of 700 seeds of 100 to 500 facts stalled, and none broke another invariant. With steps of 900 s, 12 of those passed.
The other five had a reserve of at most two tasks, which no real heap gives. The delay remains at a larger scale: 1,000 chains of 10 facts behind failed inputs
were withdrawn after 102 simulated seconds with a limit of 4,096 tasks, and after 3 s without one.

**Cause.** A reader waits for a predicted input twice, runs, and waits a third time. In between it has no request, so the input's task is evicted. The next request starts that task
from the beginning, with its own three waits. The work grows exponentially with the length of the chain.

**Not fixed.** Keeping the request open would make the work linear, but would keep every chain in the heap while its reader is queued. Running evicted facts without
a wait has the same effect on their weight. Both trade a delay for a risk of running out of heap.

**Tests.** `StatusRowWaitTest.failureSpreadsThroughChainsBeyondTheWindowWithinFiveSeconds` is expected to fail. Every 23rd seed from 23,000 now has a second run with 96 or 128 tasks for each shard,
and steps of 900 s. All of 700 runs with those settings passed.
