# N47: the Java client refused calls as OVERLOADED during an outage

**Found by** an independent tester (a model), on real processes.

**Symptom.** With two of three nodes down, most of 3,000 reads a second were refused at once.

**Cause.** The send window reopens every 250 ms without answers, and the detector took that for a moving queue.

**Fix.** Congestion counts, and calls are shed, only while answers arrive.

**Cost.** None.

**Tests.** `OverloadDetectorTest.queueThatMovesWithoutAnswersIsNoOverload`.
