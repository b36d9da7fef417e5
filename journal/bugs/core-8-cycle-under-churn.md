# core-8: a cycle never failed while a rate that it read kept changing

**Found by** an independent tester (a model): none of 20 facts was withdrawn after 90 s.

**Cause.** Detecting the cycle took [a second for each member](r8-core-1-slow-cycles.md), and each publication of the rate restarted it.

**Fix.** None of its own. The detection now takes two laps of a probe, and if that exceeds a hold, the members are [starved](n86-n87-n88-r13-starvation.md)
and their closures are held. All 20 are withdrawn after 1.5 s.

**Cost.** Writes to the keys that a cycle reads may be held until its members have failed.

**Test.** `CycleTest.cycleIsWithdrawnWhileItsRateKeepsChanging`.
