# No alert matched a lost child shard, or hung disks on all nodes

**Found by** an independent tester (a model), with a real Prometheus.

**Symptom.** After a recovery that lost a split, half of the facts were unavailable, no alert matched, and `factd status` exited with 0.
With the syncs of all nodes hung, every write timed out, and `factd status` printed "No problems."

**Cause.** The metrics and the command's exit status counted only the layout's shards, which lack a lost child. A hung disk showed only through readiness and through a comparison with other nodes, and neither changes when all disks hang.

**Fix.** A lost shard counts as a shard without a leader, which also keeps `status --until-valid` from succeeding. A node reports its own stalled disk in its status, and `FactdDiskStalled` alerts on it.

**Cost.** One field in `NodeStatus`, one metric and one rule.

**Tests.** `MetricsExporterTest`, `ClusterSummaryTest.lostShardOutsideTheLayoutAndStalledDiskAreProblems`, `DemotionTest.nodesStayReadyWhileAllDisksAreStalled` and `packaging/alerts-test.yml`.
