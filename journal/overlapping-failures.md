# Zone loss, upgrades and the remaining waits

## Recorded runs

`experiments/verification/check_failures.py` runs the benchmark with a storm every 15 s and 200 writes a second, and checks every operation against P1 to P6.

### At peak traffic

Each row is one run of 0.6.0 on a quiet machine of 32 cores, with 60,000 lookups a second. Neither had a violation, a refused lookup or a refused write.

| Scenario | Nodes | Operations | Lookup p99; maximum, ms | Longest gap in lookups; writes; commits, ms |
| --- | --- | --- | --- | --- |
| An upgrade, its rollback, and a second upgrade that is finalized | 3 | 24,872,598 | 37; 299 | 59; 85; 497 |
| A zone is down for 45 s, and a node restarts after 15 s. The root leader restarts after the zone's return. | 6 | 21,924,452 | 45; 6,443 | 200; 212; 6,740 |

All nine restarts of the upgrade ended during the traffic. The commit gap of 6.7 s fits the shards that had one replica left until the restarted node was back.
On an overloaded machine, an earlier build's run of the zone loss refused 0.06% of the lookups, with no violation.

### At a tenth of the peak

In these earlier runs, all processes shared 5 cores of an overloaded machine, so the gaps say little about a real cluster. Each row is one run.

| Scenario | Nodes | Lookups/s | Operations | Violations | Refused lookups |
| --- | --- | --- | --- | --- | --- |
| A zone is down for 45 s, and a node restarts after 15 s. The root leader restarts after the zone's return. | 6 | 15,000, far above capacity | 2,334,158 | 0 | 48% |
| The same, after the fix below | 6 | 6,000 | 1,736,261 | 0 | 7% |
| An upgrade with a paused leader, a partition, a cut link, two kills and a lost disk | 6 | 6,000 | 4,333,097 | 0 | 0.1% |
| An upgrade and its rollback, with a paused leader, a partition and a cut link | 3 | 6,000 | 2,723,234 | 0 | None |

The second build had the next feature level and wire version. Both upgrades went forward, back and forward again, and were finalized, but the later steps followed the end of the traffic.
The longest gaps of the last run, 3 s, were a pause and a partition beside a restarting node. I did not attribute the refusals of the second and third run to single faults.

In the first run, half of the shards stayed down until the zone returned, because it had not been demoted after 15 s. Each barrier timeout restarted the 7 s of the failure detector, and the overload caused
such timeouts. They now only pause it. The simulation has that history; the runs do not isolate the fix, because their loads differ.

## Waits

| Wait | Result |
| --- | --- |
| Both layout files of a root voter are damaged | Removed. The node counted as a new directory, which may hide a recovery. But an intact root log shows every recovery that the node knew of, so such a node takes any member's layout. |
| The voters stop before they have saved a removal | Removed. The node now leaves the root group's configuration first, so the voters' logs no longer name it when it exits. |
| A restart within 7 s of another node's failure | Stays. The failed node and the restarted one may have committed without the third, and the restarted disk may be old. |
| All root voters restart beside a demoted node | Stays. That node may have continued the cluster with `--force-members`. |

A removed node's log therefore never shows its removal. If it also loses both layout files, it equals a removed node on an old copy, which does harm only beside a second old disk.
The Spin model has no layout, so both changes rest on this argument, the simulation and [two mutations](bugs/unexplained-failures.md#rules-that-rested-on-argument).

A demotion is now one joint configuration. The previous Raft allowed no outgoing voter to be a learner, so the node was briefly no member, and the controller needed a rule that added it without a barrier.

## Commits that wait for every in-sync replica

`experiments/in-sync-commits/changes.patch` makes a shard commit only what all its voters have, apart from those that are down or behind. That is a lower bound of the cost.
To end the waits safely, the root group would also have to record each exclusion before the next commit, and the root group itself would still wait.

Two alternating runs on the same overloaded cores had no violation:

| Measure, ms | Majority | Every in-sync replica |
| --- | --- | --- |
| Time from a write to its last notice: p50 | 47, 63 | 89, 274 |
| The same: p99 | 439, 743 | 751, 1,151 |
| Gap in commits when a node is slow | 62, 85 | 134, 159 |
| The same when one is killed | 224, 193 | 335, 261 |

Every figure is worse, so commits keep their majority.

## Regression scripts whose set-up no longer works

| Scenario | Cause | Test |
| --- | --- | --- |
| All replicas of a shard are wiped; a recovery loses a split | The set-up needs three root voters among five nodes, and the default is now five. | `RecoveryTest.shardWhoseReplicasAreAllEmpty*`, `lostSplitWaitsForTheOperator*` |
| The preferred leader downloads a snapshot | No download starts. The script's 1.2 MB fit the send window of 9 MiB, so the stalled follower gets every entry. | `SnapshotTest.leaderKeepsItsTermWhileTheTargetOfATransferDownloadsASnapshot` |

All three pass on 0.6.0 once their set-up is adjusted, with the same assertions. The first two need `--max-root-voters 3`. The third needs 96 MB of definitions, syncs of 6 s and a download rate of 400 kB/s. All three scripts have been repaired so.

**A wrong repair.** This entry first gave a stall of 25 s for the third, with which the script passed even with the bug. After a sync of over 7 s, a node is not ready until it has caught up,
so the leader attempts no transfer to it. The script now also requires that the node is ready and not degraded in half of its samples. A changed set-up must be shown to fail with the bug.
