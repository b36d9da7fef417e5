# A distant node was never promoted under steady writes

**Found by** an independent tester (a model), on real processes.

**Symptom.** A node with a round trip of 900 ms returned after its demotion. Under 10 writes a second, it was not ready after 120 s.

**Cause.** A promotion requires that the oldest unacknowledged request is younger than half the election timeout. That timeout follows the round trips to the voters, and ignored the learner's.

**Fix.** The limit for a learner includes its own round trip. A timeout that followed all members would let one distant learner slow every election. The fix costs nothing.

**Test.** `SlowLinkTest.distantLearnerIsPromotedWhileWritesContinue`.
