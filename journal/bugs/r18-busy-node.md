# R18: a node whose machine ran busy loops was not detected as slow

**Found by** the project's own fault runs ([degraded nodes](../degraded-nodes.md)): 32 busy loops on one server of 8 cores never degraded its node.

**Cause.** Health came from pings, and the scheduler prefers a thread that has slept, as the one that answers them has.

**Fix.** A node also reports the share of its machine's CPU time that other processes take while no core is idle, averaged over about 2 s. It is
degraded if that exceeds three times the cluster's median by 30 points. Nodes that share a machine report about the same share.

**Option not taken.** The run-queue delay of the node's loop rises with its own load and falls after a handover, so the node would flap.

**Limits.** An earlier version without the average was measured on six
servers, and degraded the node after 2 s. This version has only unit tests, because it needs separate machines.

**Cost.** One more field in heartbeats, and a regular reading of the machine's CPU time. A node on a busy machine leads no shard, which loads the others.

**Tests.** `CpuMonitorTest`, and `DegradationPolicyTest.cpuTimeOfOtherProcessesDegradesANodeWithPromptPings`.
