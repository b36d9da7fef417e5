# Verification of release 0.7.0

A model that wrote none of the product code checked histories of real processes against the promises.
Its black-box checker, outside the repository, records concurrent clients over raw gRPC, and shares no code with factd.

## Promises and their checks

| Promise | Source | Check |
| --- | --- | --- |
| P1: acknowledged writes and commits survive a minority's loss | Requirements | Each read equals the state at its revision. |
| P2: nothing is VALID after an acknowledged change | Requirements | Each VALID value equals a recomputation. |
| P3: no superseded, expired or second commit | Requirements | Paused workers, late results, increasing tokens |
| P4: every commit is announced, and a re-read is no older | Requirements | Shared, relayed and late subscriptions; an exact final copy |
| P5, P6: minorities, and old or empty disks, serve nothing | Requirements, guarantees | No answer, write or lease from such a node |
| Storms, zombie writers and churn converge | Requirements | Two keys at 50 writes a second; final statuses |
| Writes are atomic, conditional, ordered and applied once | SDKs | Retries, compare-and-set, staged writes |
| Consistent lookups; withdrawals | Guarantees | One revision fits all results. Each failure has its notice. |
| Waits, scans and listings are complete | Repairs | Comparison with the model |
| Expiries are timely, and stale ages are upper bounds | Freshness | Deadlines, also across stops and under overload |
| Each fact has its bucket's function version | Rollouts | Steps, pauses, aborts and counts |
| A read defines a fact, and replaces none | Define on read | Deletes and toggled prefixes |
| Guards block repairs; cycles fail | PostgreSQL, architecture | Random graphs with an exact model |
| Service continues through tolerable faults, splits and moves | Operations | Probes, limited to 15 s |
| A backup has everything acknowledged before it | Backup | Backups during faults, each restored and read |

## Promises that no history covers

- Both connectors, `--force-members`, `trust-disks`, `--accept-loss`, upgrades and TLS. The [exact models](../experiments/verification/README.md) or `bin/test` cover those.
- The SDKs, HTTP, imports, tokens, the audit log, `node can-stop`, and the limits of requests and memory. Only `bin/test` covers those.
- Power loss, memory snapshots, a rollback of all disks, and moves of leaderships by load.
- Speed, and the required scale: a history has at most a few thousand facts, and four worker processes.

## Histories

**None of the 31 histories has a violation, and all converged.** Each had a new seed and 60 to 120 s of faults.

| Build | On 3, 4 and 5 nodes | Writes | Commits | Lookups |
| --- | --- | --- | --- | --- |
| `00e252f32`, the last product code | 5, 5, 4 | 16,287 | 116,743 | 337,414 |
| `cdb9e385a`, an earlier candidate | 10, 4, 3 | 30,022 | 193,729 | 647,992 |

The schedules drew 313 faults, a few of them inapplicable. They include partitions, packet loss, clock steps, takeovers and damaged disks.
New ones repeat this release's bugs: overload of slow disks, overlapping disk stalls, a stopped cluster, a distant empty node, and a replacement at the old address.

Only the earlier build had the random graphs (one history, outside the fault count), the 18 backups, five replicas, and the deliberate outages.
On the last build, one history with a small outbox permits early ends of waits, a [known issue](../docs/known-issues.md).

**Outages.** Four exceeded 15 s, all with seed 7106, which provokes the [documented ones](../docs/known-issues.md#outages): a restart just after a failure, a second voter's failure, and two power cycles without one node.
Each lasted under 30 s, and ended about 3 s after the missing node's start. One node's links at 30 KB/s caused an untraced gap of 14 s (seed 7213).

**Limits.** Other jobs shared the 32 cores, and the load average reached 141. The clients were throttled, and nodes had 512 MiB of heap, the serial collector and `-XX:TieredStopAtLevel=1`.
