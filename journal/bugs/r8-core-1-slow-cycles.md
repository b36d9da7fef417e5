# R8 and core-1: long cycles were slow to fail and slow to recover

**Found by** an independent tester (a model): a cycle of N committed facts stayed STALE for about N seconds (core-1). The project's docs
listed the reverse: FAILED outlasted a write that ended the cycle by seconds (R8).

**Cause.** Each returning probe made only one member run without its predicted input, and probes are a second apart. The member that had found the
cycle kept its failure until five probes had gone unanswered.

**Fix.** The second lap of a probe makes every such member run. The failure spreads around the cycle and comes back to the member that found
it. When its input then stops failing, that member drops the failure at once.

**Cost.** If a write reverses a dependency, more members of the apparent cycle run once too early.

**Test.** `CycleTest.longCycleFailsAndRecoversPromptly`.
