# Large writes delayed all others

**Found by** an independent tester (a model), as T27.

**Symptom.** While one client sent large values faster than the cluster stored them, other clients' small writes took 15 s or got an unknown outcome.

**Cause.** A node's window of writes counted their changes, and not their bytes, so the backlog formed behind it, where nothing is refused.

**Fix.** Every 128 bytes count as one change, and clients have [fair shares](../root-thread.md).

**Cost.** A node has at most 8 to 16 MiB of writes in flight.

**Test.** `OverloadIsolationTest.smallWriteIsAnsweredSoonBesideAnExcessOfLargeWrites`.
