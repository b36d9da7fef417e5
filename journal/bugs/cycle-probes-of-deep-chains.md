# Cycle probes saturated the cluster under a deep chain

**Found by** an independent tester (a model), with a chain of 20,000 facts.

**Symptom.** A thousand links took 16 s alone. With 19,000 facts waiting behind them, 563 took 60 s.

**Cause.** Each hop of a probe sent and searched the keys of all earlier hops, so the bytes grew with the square of the depth. The limit of 16 probes a tick counted only their starts.

**Fix.** From feature level 1, a probe has at most 66 keys: the 64 that a failure names, the last, and one that is replaced at each power of two (Brent's algorithm), which ends a probe in a cycle of other facts.
Forwarded hops count toward a shard's limit of starts.

**Cost.** While a deep chain waits, probes start less often, so a new cycle is found later. The same links took 14 s alone, and 13 s among the others.

**Tests.** `RedundantWorkTest.cycleProbesOfADeepChainAreSmall` and `failureOfALongCycleHasItsLength`, and `CycleProbePathTest`.
