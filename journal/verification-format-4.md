# Verification of the fixes in format 4

A model that wrote none of these changes tested them on real processes, on four cores of a shared machine. Each scenario ran once.

| Promise | Scenario | Result |
| --- | --- | --- |
| A replaced process never counts | Its successor runs on a cloned disk. A peer restarts on an old or empty disk, and again in a partition with the resumed process. | Held |
| A removed id never votes again | It starts empty with `--auto-init`, restarts, and then all three nodes restart. | Held |
| An admitted directory loses nothing | A lost disk beside a restart, then `--trust-disk` | Held, with the subscription |
| A raised replica count protects the data | One node grows to three, and the founder is wiped. Three grow to five, and two are wiped. | Held |
| A node on an old disk catches up first | The founder of a grown cluster starts on a copy from the time of one replica. | Held if connected. **Violated while it is cut off.** |
| `init` founds one cluster | Three concurrent calls; two empty nodes beside a paused or running member | Held |
| A recovery hides no loss | `--force-members`, or a rollback of all disks and `--trust-disk`, under a running consumer and an old compare-and-set | Held |
| A dropped node gives no answer | A paused majority resumes after `--force-members`. | Held |
| No fact commits a replaced definition | Deletes and invalidations before both recoveries and a restore | Held |
| A wait for a replaced deployment fails | Also for a repeated deployment, and after a restart of all nodes | Held |
| Slow churn starves no fact | A chain of 4.2 s, and one of its 200 inputs changes every 0.7, 1.5 or 3 s | VALID 4, 1 and 3 times in 70 s; 5, 3 and 2 times in 0.5.0 |
| The data and clients of 0.5.0 work | Three nodes after a split and a crash, their backup, a Java worker and the command; one node; a grown node; one node at a time | Held |

The isolated copy at first went on serving after the partition had ended. It now stops at the first contact. Before that, it has the
same input as a real single node, so the README lists it.

Six black-box histories on three to five nodes had 45 faults, 340,042 lookups, 17,091 writes and 57,465 commits, and no violation.
The checker first reported the new error of a replaced deployment. It now accepts that error only if the history has the replacement.
Seeds 4101, 4102, 4103 and 4105 of `factd verify` passed. The last, and one history, ran on a build that moved every shard to a random thread every 10 ms.

Worker affinity starved nothing. Eight workers with one slot repaired 1,000 facts of 40 ms in six shards, whose floor is 5 s:

| Facts | Without affinity | With it |
| --- | --- | --- |
| In all shards | 5.36 s | 5.40 s |
| In one shard | 5.28 s | 5.30 s |
| 700 in one shard, the rest in all | 5.30 s | 5.82 s |

## Not tested

The new Raft on real processes, more than five nodes, zones, TLS under faults, and the Python SDK of 0.5.0.
