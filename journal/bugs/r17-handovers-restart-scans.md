# R17: handovers kept new leaders from finding stale facts

**Found by.** the developers (models), on 24 servers with 400 million facts.

**Symptom.** Facts stayed stale for 209 s in a run with 81 elections.

**Cause.** A new leader scans its shard from the start. A node that lacks CPU time is degraded after 1.2 s and hands the shard over, and its successor starts again. This
reproduces on one machine, with three nodes and one shard of 1.5 million facts, if whichever node leads runs for a tenth of the time. No run has shown that it was the only cause on 24 servers.

**Fix.** A slow node hands a shard over only after its scan has ended. One that cannot repair at all (its disk hangs, no worker reaches it, or it is stopping) does not wait.

| One run each, on a heavily loaded machine | Changes of leader | First complete scan |
| --- | --- | --- |
| Release 0.4.0 | 16 | None in 150 s |
| With the fix | 1 | After 79 s |

**Not built.** A successor that builds its index before the handover. It would shorten the scan as well, but needs a second copy of the index.

**Cost.** A node that becomes slow during a scan keeps that shard until the scan ends, even if its successor would have been faster. A scan still takes time in proportion to the shard.

**Test.** `DegradedNodeTest.leaderThatItsScanSlowsCompletesItBeforeTheHandover`.
