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
| `00e252f32`, before the last two fixes | 5, 5, 4 | 16,287 | 116,743 | 337,414 |
| `cdb9e385a`, an earlier candidate | 10, 4, 3 | 30,022 | 193,729 | 647,992 |

The schedules drew 313 faults, a few of them inapplicable. They include partitions, packet loss, clock steps, takeovers and damaged disks.
New ones repeat this release's bugs: overload of slow disks, overlapping disk stalls, a stopped cluster, a distant empty node, and a replacement at the old address.

Only the earlier build had the random graphs (one history, outside the fault count), the 18 backups, five replicas, and the deliberate outages.
On the later build, one history with a small outbox permits early ends of waits, a [known issue](../docs/known-issues.md).

**Outages.** Four exceeded 15 s, all with seed 7106, which provokes the [documented ones](../docs/known-issues.md#outages): a restart just after a failure, a second voter's failure, and two power cycles without one node.
Each lasted under 30 s, and ended about 3 s after the missing node's start. One node's links at 30 KB/s caused an untraced gap of 14 s (seed 7213).

**Limits.** Other jobs shared the 32 cores, and the load average reached 141. The clients were throttled, and nodes had 512 MiB of heap, the serial collector and `-XX:TieredStopAtLevel=1`.

## The other checks

**The check is incomplete.** The machine's time did not suffice for the planned counts, and the testers of the last fixes still found bugs.
Two fixes followed `00e252f32`: [small responses beside clients that do not read](bugs/many-workers-exhaust-heap.md), and the return to [discarding every reverted replica](bugs/reverted-memory.md).
They had their finders' scripts, the test suite, and the last row below. The load average was mostly 40 to 60, and at times over 100.

| Check | Build | Result |
| --- | --- | --- |
| `factd verify`, from seed 7070000; 30 were planned | `00e252f32` | 19 of 20 passed: 15,991,356 operations, 517 faults. Seed 7070019 stalled in a [documented outage](../docs/known-issues.md#outages): it emptied node 1, and 0.3 s later filled the disk of node 2, which restarted. Its history is not counted. |
| New seeds of the simulation; 100,000 were planned | `cdb9e385a` | 25,000 in finished ranges, with no violation. [Seven stalled](bugs/seeds-of-0.7.0.md), one of them in an unfinished range. |
| The reproductions of this release's bugs, outside the repository | `00e252f32` | 91 of 92 passed. The other fails in its set-up, because the sink now recreates a deleted topic first; a copy that pauses the sink passed. That of the rollout's CPU time passed narrowly, and had failed on an earlier build. |
| Those of earlier releases' bugs | `00e252f32`; `1ff4053e9` | 108 of 127 passed on the first, and the other 19 on the second. None failed. |
| A rolling upgrade from 0.6.0, with nodes taken back, and then finalized | `00e252f32` | 15 rounds with both connectors, 251 staged writes, 36 expiries, 15 rollouts and 130,909 Kafka records were exact. A history with mixed releases and 34 faults had no violation. |
| Directories and backups that 0.3.0 to 0.6.0 wrote; 0.6.0's tutorial, SDKs and commands | `00e252f32` | All opened whole, with 6,044 facts each, and all worked. |
| [410 million facts on 24 servers](tail-runs.md#4-the-full-size-with-the-later-fixes) | `08906a20` | No violation in 1.7 billion operations |
| [Speed against 0.6.0](cost-of-fixes.md#release-070-against-060) | `6ee7a9008` | Three alternating runs of each |
| `factd demo` in a fresh clone; `smoke.json` from the unpacked archive | `3311b7272` | Both passed. |
