# A refused write was reported as an unknown outcome

**Found by** a model, when `RepairInspectionTest` failed once on a loaded machine.

**Symptom.** `function set-version` without a worker exited with 4 instead of 5.

**Cause.** By reading, the slow write had been hedged, and the first refusal ended the call while the other attempt was in flight. The tests
reproduce that order.

**An attempt that was incomplete.** The first fix retried a refused write while another attempt was in flight. It left out defines and other unary
changes. With two attempts on one stream, each refusal also caused another retry, so one was always in flight until the timeout.

**Fix.** After a permanent refusal, the Java SDK retries no change, and waits for its other attempts. The refusal is definite if they are refused too.

A client's first write was also hedged without need if it was sent between the first topology and its notification. It now sees that topology's leader.

**Cost.** If such an attempt's node is silent, the unknown outcome is reported only when its stream or connection is replaced.

**Python** starts a second attempt after 2 s without an answer to a probe, and then reported any error as an unknown outcome. It now waits for the stalled attempt too,
under a new watchdog, which delays the error by 2 s if that node is silent. It keeps only one stalled attempt open. The outcome stays unknown if it has cancelled an attempt:
a second stalled one, or one that it replaced after an earlier write had failed.

**Test.** `HedgedRefusalTest`, `test_python_hedged_refusal.py`.
