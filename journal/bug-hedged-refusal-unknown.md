# A refused write was reported as an unknown outcome

**Found by** a model, when `RepairInspectionTest` failed once on a loaded machine.

**Symptom.** `function set-version` without a worker exited with 4 instead of 5.

**Cause.** By reading, the slow write had been hedged, and the first refusal ended the call while the other attempt was in flight. The new test
reproduces that order.

**Fix.** While another attempt is in flight, the Java SDK retries after a permanent refusal. The last refusal is then definite.

**Cost.** If that attempt's node is silent, the unknown outcome is reported only when its stream is replaced.

**Test.** `WriteTest.writeWhoseAttemptsAreAllRefusedHasAKnownOutcome`.
