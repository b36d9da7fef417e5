# core-5: unrelated waiting facts delayed the resolution of a reversed dependency

**Found by** an independent tester (a model). With 100,000 facts waiting for an undefined input, two facts that a write had made wait for each other were STALE for 65 s.

**Cause.** Every waiting task sent a cycle probe each second for ever, from one queue that serves 1,600 a second.

**Fix.** Only a task that another one waits for is probed. Its first five probes have a queue of their own. If such a probe meets an old
waiter with a higher hash, whose probe alone could return, that task moves to the same queue. The facts are now VALID after 1.1 s.

**Cost.** One field in the probe, and up to twice as many probes for each tick.

**Test.** `CycleTest.reversedDependencyIsResolvedWhileManyFactsWait`.
