# N51: the rebuild after a lost node killed the others

**Found by** an independent tester (a model). Four nodes were at 75% of their memory. After one was killed, at least two more ran out of memory, and again at each restart.

**Cause.** The planner had no input about memory. Only client requests were guarded.

**Fix.** A heartbeat carries the node's use of each limit, and the size of each shard that it leads. `ReplicaAdmission` lets the planner choose a destination only if
that shard and its other incoming ones keep it below 85%, or 75% for a move that only balances. `factd status` names a rebuild that waits. A destination counts
a replica from the start of its copy. A node that restarts keeps its last report until it is ready, because it reports little while it loads.

**Cost.** A shard stays one replica short until memory is freed. A node that was short of memory when it went down blocks growth for the dead node timeout
instead of 2 minutes. Heartbeats have a new field.

**Tests.** `MemoryAdmissionTest.rebuildAfterALostNodeWaitsForMemory` and `shortageOutlastsTheRestartOfItsNode`.
