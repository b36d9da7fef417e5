# Performance history

[Performance](../docs/performance.md) has the current figures, the commands and the terms. [Baseline](baseline.md) covers the first working version, and [the cost of the fixes](cost-of-fixes.md#release-070-against-060) compares 0.7.0 with 0.6.0.

## Release 0.6.0 against 0.5.0 and the first working version

`b44eba4f`, 0.5.0 (`bcc18811`), the first working version (`60e31e7`) and PostgreSQL ran alternately on one machine with 32 vCPUs, three times each. The release differs from `b44eba4f` only in a fix to `--trust-disk`.
The new benchmark drove the servers of 0.5.0 through `--server-build`, so both columns have the new SDKs and load generator, and **the difference is that of the servers alone**.
The new SDK cannot talk to `60e31e7`, which used its own, costlier benchmark. No finished run had a violation. Times are in ms.

| `fulwood-small.json --duration 34` | `60e31e7` | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| Host wait, s | 0 / 2 / 15 | 6 / 2 / 6 | 5 / 0 / 1 |
| Recovery, first storm | 3,355 / 3,324 / 3,356 | 3,444 / 3,450 / 3,450 | **3,480 / 3,421 / 3,475** |
| Recovery, slower later storm | 3,276 / 3,284 / 3,367 | 3,381 / 3,412 / 3,370 | 3,375 / 3,349 / 3,337 |
| Lookup p99, first storm | 73 / 124 / 109 | 19 / 23 / 43 | 12 / 11 / 12 |
| Lookup p99, worse later storm | 49 / 45 / 66 | 6.3 / 6.1 / 7.8 | 6.9 / 5.8 / 7.3 |
| Stale-hit p99, first storm | 485 / 541 / 442 | 178 / 236 / 256 | 163 / 135 / 129 |
| Stale-hit p99, worse later storm | 215 / 236 / 309 | 106 / 181 / 130 | 84 / 87 / 80 |
| A small write's last notice, p50 | | 69 / 68 / 70 | **75 / 74 / 75** |
| Server CPU time, s | 550 / 549 / 538 | 273 / 266 / 291 | 203 / 185 / 195 |
| Peak resident memory, GB | 10.4 / 10.2 / 10.4 | 12.9 / 13.0 / 13.0 | 6.6 / 6.5 / 6.6 |
| Initial load, s | 16.0 / 16.4 / 16.5 | 13.2 / 12.2 / 12.3 | 12.7 / 12.3 / 12.6 |

| `--peak`; host waits of 1 to 2 s | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| Commits/s, thousands | 361 / 378 / 373 | 409 / 403 / 383 |
| Commits per server CPU second, thousands | 20.9 / 21.9 / 21.5 | 29.0 / 27.9 / 27.1 |
| Allocated for a commit, KB | 10.8 / 10.7 / 10.7 | 5.7 / 5.7 / 5.7 |
| Lookups/s, millions | 6.6 / 6.3 / 6.5 | 8.9 / 8.7 / 8.4 |
| Lookups per server CPU second, thousands | 488 / 455 / 469 | 773 / 748 / 710 |
| Evidence writes/s with repairs, thousands | 63 / 65 / 68 | 69 / 69 / 66 |

`60e31e7` has no peak figures: all three runs were stopped after 150 s, with most facts still stale, and about 550 and 1,100 commits a second in the two whose last lines show the rate.

| `fulwood-fleet.json` | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| Host wait, s | 2 / 3 / 35 | 3 / 15 / 26 |
| Recovery of the three storms, s | 6.2, 4.9, 4.5 / 5.9, 6.1, 5.5 / 6.3, 5.9, 6.0 | **6.2, 5.7, 5.4 / 7.7, 6.9, 6.2 / 7.3, 6.4, 6.5** |
| Lookup p50 | 16 / 26 / 34 | 14 / 26 / 24 |
| Lookup p99 | 334 / 424 / 564 | 173 / 229 / 210 |
| Stale-hit p99 | 1,218 / 1,335 / 1,705 | 1,487 / 1,211 / 1,145 |
| A small write's last notice, p50 | 165 / 283 / 330 | **274 / 558 / 504** |
| Server CPU time, s | 470 / 447 / 437 | 470 / 460 / 456 |

**The fleet's storms are slower than with the old servers** in eight of nine pairs, by 9% at the median, while its lookup p99 has halved. The cause was not isolated. The servers' `client-io` threads take 174 to 188 s of their CPU time,
`worker-io` 89 to 98 and the shards 76 to 79, so on a saturated machine the lookups probably take CPU time from the repairs. One fleet run of 0.6.0 had two elections during its load.

Peak commits are only 8% above those of 0.5.0. The same benchmark also raised the figure of 0.5.0, from 313,000-348,000 below on another machine, so part of the earlier gain was probably the benchmark's or the SDK's.

The [single runs](#single-runs-of-060) followed on a second machine, whose host withheld 173 s from `wide-pool`, 756 s from the churn and 511 s from the peak with 15 shards. So they cannot show whether the release is
better or worse than 0.5.0 there. In the run with churn, the three storms before it took 4,426, 3,523 and 4,362 ms, and the churn's writes had a p99 of 2,376 ms. With 15 shards, the peak phase made only 17,500 evidence writes a second.
The idle cluster with 1,024 shards counted 252 elections during its load, which was not examined.

### 0.6.0 against PostgreSQL

The two ran alternately. 0.6.0 reached 2.1 times PostgreSQL's peak commits and 2.7 times its peak lookups. Its recovery took 0.69 times as long, and its lookup p99 was 6.3 times as high.
[Performance](../docs/performance.md#peak-rates-and-postgresql) has PostgreSQL's runs.

### Single runs of 0.6.0

Each of these ran **once**, on a machine whose host was often busy. The *host wait* is the time that the vCPUs waited for the host, as a share
of the CPU time that the run used. A run with a large one does not show what a quiet machine achieves.

```sh
bin/factd bench --workload workloads/wide-pool.json --duration 19 --report report.json
bin/factd bench --workload workloads/fulwood-small.json --duration 67 --report report.json   # churn
bin/factd bench --workload experiments/event-loops/leader-kill.json --report report.json
workloads/generate.py mesh 9202 >mesh.json && bin/factd bench --workload mesh.json --report report.json
workloads/check_report.py mesh.json report.json
```

| Workload | Host wait | Result | Target |
| --- | --- | --- | --- |
| The leader is killed in a storm | 1% | Recovery in 3,466. Gaps of 21 in lookups, 152 in writes and 318 in commits. | Gaps of 25 in lookups, met, and 300 in commits, **missed** |
| `wide-pool`: 6,400 slots, floor 178 | 22% | Recovery in 2,413, 1,619 and 1,417 | 700, **missed** |
| Churn: a rate changes 50 times a second | 46% | A dependent stays stale for up to 17,930. A storm meanwhile takes 3.6 times its floor. | 8,000 and 1.9, **missed** |
| `mesh`, floor 1,960 | 6% | Recovery in 4,295, 2,849 and 2,790. Lookup p99 214, stale-hit p99 1,921. | 2,620, 10 and 112, **missed** |
| `stream`: 5,200 writes/s | 7% | Two storms with a floor of 710 take 2,641 and 1,969. Lookup p99 138, stale-hit p99 921. | 1,200, 10 and 83, **missed** |
| `--peak --server-option=--shards=15` | 25% | 326,000 commits/s. [Development runs](flat-batches.md#more-shards) on quieter hosts reached 422,000 to 475,000. | 850,000, **missed** |

The [experiments](../experiments/README.md) measure single parts, on three nodes:

| Measure | Command, in `experiments/` | Result | Target |
| --- | --- | --- | --- |
| Bulk load of 17 million evidence records | `evidence/measure_writes.py` | 690,000/s | 1 million, **missed** |
| Restart of a node with those records | The same | 6.9 s | 8 s, met |
| Single writes without facts: 9 shards; 1,024 | The same | 204,000-215,000/s; 190,000-209,000/s | 250,000, **missed** |
| An idle node with 1,024 replicas | The same | 73 threads, 0.19 cores | 0.1 cores, **missed** |
| Its failover: the gap in commits | `event-loops/idle-failover.json` | 428 | 1,000, met |
| One level of an idle chain (host wait about 10%) | `event-loops/idle-chain.json` | 6.3 | 2, **missed** |
| A Raft entry: CPU time; commit p50 (the same) | `raft/run.py 9 350 150/s` | 830-960 µs; 2.2 | 550 µs; 0.6, **missed** |

### The roofline in full

The bounds are computed from these costs, which were measured on the same hardware:

| Operation | Cost |
| --- | --- |
| A dependent load that misses the cache | 290-450 ns |
| A TCP round trip between cores | about 85 µs |
| `fdatasync` | 0.15-0.4 ms |
| A Raft commit, its `fdatasync` included | 1.05-1.3 ms |

| Bound | Derivation |
| --- | --- |
| Storm recovery | The floor, plus about 12% for the repairs of background writes (`measured_floor_ms`). Losing 10% of the workers 1 s into the storm adds up to 0.25 s, and a second storm adds its floor. |
| Stale hit | Three levels of compute, lease (a round trip) and Raft commit. The functions take 9 ms together at their medians, and 45 ms if each is at its p99. |
| Write acknowledgement | A round trip and a Raft commit. |
| Lookup latency | Two round trips, the client's and the barrier's, and about three misses. |
| Lookups per CPU second | Three misses: 0.74-1.15 million. On 32 cores that is 24-37 million a second, with no CPU left for clients. |
| Commits per second | About 12 misses on the leader and 2 on each follower, 4.6-7.2 µs: 4.4-6.9 million on 32 cores. At 3 x about 175 log bytes for a quote, a million commits write 0.5 GB. |

## Builds before release 0.6.0

### `c1c830da` against 0.5.0

Three alternating runs of `fulwood-small.json`, with `--duration 34` and with `--peak`, on 32 vCPUs, with no violation. Each build used its own benchmark, and the newer one has a cheaper load generator.

| Measure | 0.5.0 | `c1c830da` | Target |
| --- | --- | --- | --- |
| Server CPU time, s | 258-286 | 188-195 | 130 |
| Lookup p99, ms: first storm; later | 21-36; 4-19 | 9-22; 4-6 | 5; 3 |
| Stale-hit p99, ms: first storm; later | 196-224; 86-245 | 237-297; 111-130 | 60 |
| Peak commits/s | 313,000-348,000 | 376,000-387,000 | 850,000 |
| Commits for each server CPU second | 18,000-20,000 | 24,000-26,000 | 60,000 |
| Peak lookups/s, millions | 5.4-6.5 | 8.4-9.2 | 7 |

In three runs of that commit, a rollout took 1.22 to 1.23 times its floor, and 1.28 times with the leader killed. At most 0.3% of the lookups were not VALID.

### First runs of the remaining workloads

Each ran once on 32 vCPUs, with no violation and no refused lookup. The first four are of `c341f498`, which has the product code of `c1c830da`. Times are in ms.

| Workload | Host wait, s | Storms, with their floors | Lookup p99 | Stale-hit p99 | Write p99 | Other |
| --- | --- | --- | --- | --- | --- | --- |
| `starved-totals.json` | 30 | 44,718 and 38,725 (36,537) | 27 | 447 | 33 | The slowest write took 919. |
| `deep`, seed 9101 | 28 | 966 (118); 644 (102); 3,572 and 3,096 (618) | 32 | 2,355 | 231 | |
| `revalue`, seed 9101 | 85 | 21,255 and 19,757 (10,453); behind them 230, 220 and 247 (3) | 86 | 579 | 189 | |
| `inventory`, seed 9101 | 37 | 37 (2); 396 (150); 82 (2) | 74 | 280 | 411 | 41,900 writes/s; last notice p50 59, p99 695 |
| `fulwood-one-machine.json`, on a later build, cut to three storms in 32 s | 197 | 3,692; 3,381; with the leader killed 3,591 (2,860) | 37 | 632 | 190 | Load 265 s; 372 resident bytes a replica; gaps of 78 in lookups, 319 in writes and 487 in commits |

### Targets measured only before 0.6.0

These ran on builds shortly before the last changes to scheduling, once each unless stated. The previous two sections have the details.

| Workload | Result | Target |
| --- | --- | --- |
| `fulwood-one-machine.json`: 40 million facts on six nodes | The load takes 265 s. Storms take 1.29 and 1.18 times their floor, and 1.26 with the leader killed. A replica of a fact takes 372 resident bytes. | 80 s, 1.2, 1.3 and 300 bytes: **missed**, except in the last two storms |
| `starved-totals.json` | Storms take 1.22 and 1.06 times their floor, with a write p99 of 33. | 1.4 and 2,000, met |
| `fulwood-rollout.json`, three runs | A rollout takes 1.22 to 1.23 times its floor, and at most 0.3% of the lookups are not VALID. | 1.5 and 0.5%, met |
| `deep` | Storms take 5 to 8 times their floor. | 1.7 to 3.9, **missed** |
| `revalue` | A small change behind a storm of nearly all facts takes 220 to 247. | 64, **missed** |
| `inventory`: 42,000 writes/s | The p99 from a write to its last notice is 695. | 100, **missed** |

The shapes `wide`, `dynamic`, `burst` and `feed`, a machine with 20 cores, the cost of TLS, and [single calls](../docs/benchmark.md#single-calls) were not timed
on 0.6.0. The [journal](README.md) shows where the time of the missed targets goes.

## Release 0.4.0, and the cost of the fixes in 0.5.0

These figures were published with release 0.5.0, with the targets of that release. They are of 0.4.0 unless a section says otherwise. Those of the first two sections
precede three scheduling fixes.

### Storms and churn

```sh
bin/factd bench --workload workloads/fulwood-small.json --duration 67 --report report.json
```

Three nodes hold 2.5 million facts and answer 60,000 lookups/s, and each storm makes 300,000 facts stale. The first storm meets JVMs
that have not compiled its code paths yet. The fourth occurs during *churn*: another rate changes 50 times a second.
There were three runs, each with the command of the next section. A run used about 3,300 vCPU seconds, and the host wait was 5 / 2 / 12 s.
Times are in ms.

| Measure | factd | Target | Result | Roofline |
| --- | --- | --- | --- | --- |
| Recovery, storm 1 (floor 2,854) | 3,363 / 3,358 / 3,372 (1.18x) | 1.2x floor | Met | 3,200 |
| Recovery, storm 2 (floor 2,855) | 3,342 / 3,300 / 3,381 (1.16-1.18x) | 1.2x floor | Met | 3,200 |
| Recovery, storm 3 (floor 2,864) | 3,302 / 3,280 / 3,314 (1.15-1.16x) | 1.2x floor | Met | 3,200 |
| Recovery, storm 4 (floor 2,856) | 6,309 / 6,023 / 6,291 (2.1-2.2x) | 2.5x floor | Met | 3,200 |
| Acknowledgement of a storm's write, slowest of 4 | 6.0 / 6.5 / 5.4 | 10 | Met | 1.1-1.4 |
| Stale-hit p99, storm 1 | 178 / 144 / 190 | 60 | **Missed** | 12-49 |
| Stale-hit p99, storm 2 | 92 / 87 / 187 | 60 | **Missed** | 12-49 |
| Stale-hit p99, storm 3 | 96 / 90 / 89 | 60 | **Missed** | 12-49 |
| Stale-hit p99, storm 4 | 115 / 106 / 106 | 60 | **Missed** | 12-49 |
| Stale-hit p99, churn | 106 / 187 / 151 | 60 | **Missed** | 12-49 |
| Lookup p99, storm 1 | 12.1 / 16.2 / 12.4 | 2 | **Missed** | 0.17 |
| Lookup p99, storms 2-4 | 3.5-14.5 / 4.0-6.3 / 3.1-14.3 | 2 | **Missed** | 0.17 |
| Lookup p99.9, storm 1 | 22 / 33 / 20 | 10 | **Missed** | 0.17 |
| Lookup p99.9, storms 2-4 | 5.8-36 / 7.0-9.9 / 8.0-22 | 10 | **Missed** in 3 of 9 storms | 0.17 |
| Lookups of dependents that are not VALID, storm 3 | 17.5 / 17.9 / 17.4% | 16% | **Missed** | |
| Lookups of dependents that are not VALID, churn | 46 / 48 / 47% | 30% | **Missed** | |
| Churn: p99 of write acknowledgements | 992 / 1,001 / 998 | 1,100 | Met | 1.1-1.4 without coalescing |
| Churn: longest time of a dependent without a commit | 11,928 / 17,821 / 11,909 | 10,000 | **Missed** | 6,100 beside a storm |
| Churn: wasted compute | 2.3 / 2.3 / 2.3% | 10% | Met | 0 |
| Server CPU time, s | 815 / 826 / 838 | 650 for the full 140 s workload | **Missed** | |

The initial load takes 11.2 / 11.2 / 11.3 s, and the median lookup 1.3 ms. The three nodes together use 13.8-13.9 GB of peak
resident memory and 3.0-3.1 GB of disk. [Security](peer-transport.md) has the cost of TLS and tokens.

### Against PostgreSQL

```sh
bin/factd bench --peak --workload workloads/compare.json --duration 5 --report peak.json
POSTGRES_BIN=/opt/postgresql-18/bin bench/compare --repetitions 1 --systems postgres
```

The figures of [PostgreSQL 18.6 with two synchronous standbys](../bench/postgres/README.md) are from three **earlier runs on the same
kind of machine**, with a host wait of 15 / 29 / 4 s. A ratio is factd's median over PostgreSQL's.

| Measure | factd | PostgreSQL | Ratio | Target | Result | Roofline |
| --- | --- | --- | --- | --- | --- | --- |
| Peak commits/s | 389,885 / 399,311 / 382,092 | 197,325 / 208,534 / 207,964 | 1.9 | 1 million, ratio 4 | **Missed** | 4.4-6.9 million |
| Peak lookups/s, millions | 6.76 / 6.77 / 6.36 | 3.10 / 3.20 / 3.19 | 2.1 | 3, ratio 2 | Met | 24-37 |
| Lookups per server CPU second | 480,097 / 482,501 / 461,739 | 139,724 / 126,274 / 124,305 | 3.8 | 500,000 | **Missed** | 0.74-1.15 million |
| Peak evidence writes/s | 76,156 / 75,700 / 73,023 | | | | | |

Each storm figure below is the median of three storms of a run, in ms. factd's are storms 1-3 of the previous section. PostgreSQL's are
those of its best variant on `compare.json`, which has the same floor but a different schedule, so the comparison is approximate.

| Measure | factd | PostgreSQL | Ratio |
| --- | --- | --- | --- |
| Storm recovery | 3,342 / 3,300 / 3,372 | 4,667 / 4,577 / 4,579 | 0.73 |
| Time above the floor | 487 / 444 / 519 | 1,812 / 1,722 / 1,724 | 0.28 (target under 0.5: met) |
| Acknowledgement of a storm's write | 4.6 / 5.1 / 4.9 | 1,058 / 1,130 / 1,078 | 0.005 |
| Lookup p99 in a storm | 12.1 / 4.0 / 12.4 | 1.07 / 1.19 / 0.95 | 11 |
| Lookup p99.9 in a storm | 21.6 / 7.7 / 20.3 | 2.7 / 2.8 / 2.7 | 7.5 |

### Cost of the fixes in 0.5.0

The two releases ran the `factd bench` commands of the previous two sections alternately. Times are in ms.
The host wait was 272 / 101 / 36 s for 0.4.0 and 94 / 129 / 3 s for 0.5.0. **The ranges overlap in every row,** so a quiet host may show another cost.
The three peak rates are from earlier runs, on a build before the last fixes of 0.5.0.

| Measure | 0.4.0 | 0.5.0 | Change of the median |
| --- | --- | --- | --- |
| Recovery, storm 1 | 3,613 / 3,503 / 3,395 | 3,497 / 3,561 / 3,453 | Under 1% |
| Recovery, storm 2 | 3,461 / 3,439 / 3,344 | 3,375 / 3,522 / 3,370 | 2% shorter |
| Recovery, storm 3 | 3,431 / 3,441 / 3,303 | 3,377 / 3,378 / 3,301 | 2% shorter |
| Recovery, storm 4 | 7,706 / 6,293 / 6,382 | 7,299 / 6,890 / 6,343 | 8% longer |
| Lookup p99, whole run | 25 / 11 / 9.4 | 28 / 17 / 11 | **1.5 times as long** |
| Lookup p99, storm 1 | 31 / 23 / 20 | 123 / 23 / 39 | **1.7 times as long** |
| Stale-hit p99, churn | 305 / 145 / 164 | 231 / 176 / 168 | 7% longer |
| Churn: longest time without a commit | 20,774 / 12,319 / 13,617 | 12,641 / 12,985 / 11,273 | 7% shorter |
| Initial load, thousand commits/s | 173 / 193 / 191 | 188 / 179 / 199 | 1% lower |
| Server CPU time, s | 887 / 870 / 846 | 889 / 903 / 871 | 2% more |
| Peak resident memory, GB | 13.8 / 14.0 / 13.8 | 13.7 / 13.9 / 14.0 | Under 1% |
| Peak commits/s | 375,792 / 401,666 / 356,518 | 349,997 / 376,094 / 370,121 | 2% lower |
| Peak lookups/s, millions | 6.15 / 6.76 / 5.75 | 5.98 / 6.69 / 6.84 | 9% higher |
| Peak evidence writes/s | 61,714 / 77,163 / 64,106 | 65,505 / 65,070 / 69,167 | 2% higher |

### Further workloads

```sh
for shape in deep mesh feed stream dynamic; do
  python3 workloads/generate.py $shape 7301 > workload.json
  bin/factd bench --workload workload.json --report report.json
  python3 workloads/check_report.py workload.json report.json
done
bin/factd bench --workload workloads/wide-pool.json --duration 19 --report report.json
```

Seed 7301 was not used for tuning. `wide-pool` has 6,400 slots instead of the 400 of `fulwood-small`. Each workload ran **once, on a
contended host**, so these runs do not show whether a quiet host meets the limits. The host wait was 545 s against 2,703 vCPU seconds
used for `deep`, `mesh` and `wide-pool`, 560 s against 1,867 for `feed` and `stream`, and 129 s against 839 for `dynamic`.
Times are in ms, with limits in parentheses. No generated workload had a refused lookup among those that do not wait.

| Workload | Nodes | Floor of each storm | Recovery of each storm | Stale-hit p99 | Lookup p99 | Server CPU, s | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `deep` | 3 | 79; 94; 611; 611 | 432 (323); 371 (342); 3,791 (1,015); 2,554 (1,015) | 2,759 (374) | 91 (10) | 444 | **Missed** |
| `mesh` | 5 | 887; 891; 893 | 1,431 (1,219); 1,123 (1,224); 1,434 (1,226) | 657 (109) | 207 (10) | 557 | **Missed**, except storm 2 |
| `feed` | 3 | 894 | 3,004 (2,294) | 863 (82) | 458 (10) | 423 | **Missed** |
| `stream` | 3 | 21; 594; 14; 600 | 3,763 (99); 4,919 (1,016); 263 (88); 2,630 (1,025) | 1,202 (83) | 319 (10) | 469 | **Missed** |
| `dynamic` | 3 | 1,075; 3,312; 1,075 | 1,574 (1,462); 4,204 (4,370); 1,499 (1,463) | 292 (93) | 56 (10) | 405 | **Missed**, except storm 2 |
| `wide-pool` | 3 | 178; 178; 179 | 2,710 (500); 2,346 (500); 2,247 (500) | 465-543 | 167-282 | 463 | **Missed** |

The churn of `feed` also **misses** its limit: the p99 of write acknowledgements is 1,158 ms (1,100).
These runs did not cover the shapes `wide` and `burst`, `fulwood-tagged.json`, `fulwood-fleet.json`, or a machine with 20 cores.

### Single calls

The table is from one run of an earlier release, on 26 vCPUs **that other processes kept busy**, with nodes whose code was not yet fully compiled.
Compare its rows with each other; [performance](../docs/performance.md) has the latencies of a quiet machine.

Round trip 0.018 ms, fsync 0.285 ms, transfer 1.45 GB/s, JVM start 68 ms.

| Call | Input | Median, ms | Floor, ms | Ratio |
| --- | --- | --- | --- | --- |
| `connect, get, close` | 1 key | 17.90 | 0.05 | 335 |
| `get` | 1 key | 4.56 | 0.04 | 128 |
| `get` | 1 MiB | 6.40 | 0.76 | 8 |
| `getAll` | 10,000 keys | 14.89 | 1.26 | 12 |
| `lookup` | 1 key | 1.83 | 0.04 | 51 |
| `lookup` | 1 MiB | 4.74 | 0.76 | 6 |
| `lookup` | 10,000 inputs | 0.63 | 1.04 | 1 |
| `lookupAll` | 100,000 keys | 287.03 | 12.24 | 23 |
| `explain` | 1 input | 4.99 | 0.04 | 140 |
| `explain` | 10,000 inputs | 38.56 | 1.26 | 31 |
| `scanEvidence` | 1 of 100,000 keys | 282.41 | 10.04 | 28 |
| `scanEvidence` | 100,000 keys | 302.57 | 12.24 | 25 |
| `scanFacts` | 1 of 100,000 keys | 476.37 | 10.04 | 47 |
| `scanFacts` | 100,000 keys | 829.51 | 12.24 | 68 |
| `getTopology` |  | 1.50 | 0.02 | 85 |
| `getNodeStatuses` |  | 6.61 | 0.02 | 373 |
| `factd status` |  | 757.65 | 67.54 | 11 |
| `factd node list` |  | 1309.67 | 67.54 | 19 |
| `factd subscription list` |  | 1327.68 | 67.54 | 20 |
| `factd get` | 1 key | 867.66 | 67.56 | 13 |
| `factd get` | 1 MiB | 913.11 | 68.28 | 13 |
| `factd get` | 10,000 keys | 1396.54 | 68.78 | 20 |
| `factd lookup` | 1 key | 1161.54 | 67.56 | 17 |
| `factd lookup` | 10,000 keys | 1413.67 | 68.78 | 21 |
| `factd explain` | 1 input | 903.93 | 67.56 | 13 |
| `factd explain` | 10,000 inputs | 982.87 | 68.78 | 14 |
| `factd export evidence` | 100,000 keys | 2580.33 | 79.77 | 32 |
| `factd export definitions` | 100,000 keys | 3227.43 | 79.77 | 40 |
| `factd backup create` | 100,000 keys | 2752.79 | 92.01 | 30 |
| `factd put` | 1 key | 568.67 | 67.84 | 8 |
| `factd put` | 1 MiB | 679.99 | 70.01 | 10 |
| `factd delete` | 1 key | 628.11 | 67.84 | 9 |
| `factd define` | 1 key | 558.81 | 67.84 | 8 |
| `factd redefine` | 1 key | 556.41 | 67.84 | 8 |
| `factd invalidate` | 1 key | 619.88 | 67.84 | 9 |
| `factd function set-version` |  | 1044.47 | 67.84 | 15 |
| `factd hold set` |  | 978.90 | 67.84 | 14 |
| `factd subscription create` |  | 847.29 | 67.84 | 12 |
| `factd import` | 1 key | 1246.84 | 67.84 | 18 |
| `factd import` | 100,000 keys | 1999.31 | 84.46 | 24 |
| `put` | 1 key | 2.25 | 0.32 | 7 |
| `put` | 1 MiB | 18.95 | 2.49 | 8 |
| `putAll` | 10,000 keys | 57.44 | 1.98 | 29 |
| `publish, flush` | 10,000 keys | 142.04 | 1.98 | 72 |
| `compareAndSet` | 1 key | 1.50 | 0.32 | 5 |
| `delete` | 1 key | 1.44 | 0.32 | 4 |
| `setFunctionVersion` |  | 1.49 | 0.32 | 5 |
| `setHoldPolicy, removeHoldPolicy` |  | 3.25 | 0.64 | 5 |
| `subscribe, unsubscribe` |  | 13.27 | 0.64 | 21 |
| `invalidate, lookup` | 1 repair | 5.58 | 0.68 | 8 |
| `invalidate, lookup` | 1 repair of 10,000 inputs | 54.90 | 3.56 | 15 |
| `redefine` | 1 key | 5.22 | 0.32 | 16 |
| `define` | 1 key | 3.91 | 0.32 | 12 |
| `deleteFact` | 1 key | 1.49 | 0.32 | 5 |
| `defineAll` | 10,000 keys | 16.19 | 1.98 | 8 |

The worst ratios are the calls whose floor is a few round trips, where waking threads dominates. Among the large inputs, they are the
`Publisher`, which takes 2.5 times as long as `putAll`, and `scanFacts`, which reads one shard after another.

#### Waits and listings

These rows are from one run each, with a million facts. Three nodes, the worker and the client shared a virtual machine with 8 cores.
Its round trip was about 0.09 ms, and its fsync about 0.14 ms.

| Call | Input | Median, ms | Floor, ms |
| --- | --- | --- | --- |
| `put, waitForRepairs` | 1 dependent | 10.9 | 0.9 |
| `put, waitForRepairs` | 1,000,000 dependents | 4,147 | 241 |
| `put, GET /v1/repairs` | 1 dependent | 13.4 | 0.9 |
| `factd put --wait` | 1 dependent | 564 | 44 |
| `factd wait` | 1 dependent | 894 | 43 |
| `listFacts` | 100 FAILED beside 1,000,000 VALID | 320 | 100 |
| `GET /v1/list` | The same | 337 | 100 |
| `factd list` | The same | 1,419 | 143 |
| `listDependents` | 1 dependent | 6.1 | 0.2 |
| `listDependents` | 1,000,000 dependents | 4,071 | 117 |
| `GET /v1/dependents` | The same | 7,614 | 117 |
| `factd dependents` | The same | 11,088 | 160 |
| `lookupConsistent` | 100 keys | 3.5 | 0.2 |
| `deployFunctionVersion` | | 9.7 | 0.5 |
| `GET /metrics` | | 18.9 | 0.1 |
| `put, notice with value` | 1 dependent | 18.3 | 0.7 |

## Release 0.5.0 against 0.4.0

This is what the bug fixes cost. [The previous section](#cost-of-the-fixes-in-050) has the latest comparison, of `f044397` and `12327e2`.
Its causes were not profiled.

Earlier, release 0.4.0 (`f044397`) and a build of 0.5.0 (`f0352b7`) ran the first 67 s of `fulwood-small.json`
alternately, on one machine with 32 vCPUs. Every run converged with no violation and no election. The host wait was 25 / 2 / 61 s for 0.4.0 and
6 / 3 / 39 s for 0.5.0, so the third pair had a busy host. Times are in ms.

| Measure | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Recovery, storm 1 | 3,506 / 3,359 / 3,474 | 3,374 / 3,352 / 3,568 |
| Recovery, storm 2 | 3,342 / 3,333 / 3,411 | 3,361 / 3,328 / 3,409 |
| Recovery, storm 3 | 3,322 / 3,290 / 3,429 | 3,322 / 3,318 / 3,408 |
| Recovery, storm 4, during churn | 6,093 / 6,139 / 6,768 | 6,359 / 6,236 / 6,793 |
| Lookup p99, whole run | 7.9 / 5.0 / 36.9 | 8.2 / 8.1 / 24.6 |
| Lookup p99, storm 1 | 33 / 16 / 91 | 41 / 10 / 98 |
| Stale-hit p99, churn | 106 / 103 / 290 | 131 / 143 / 280 |
| Churn: p99 of write acknowledgements | 997 / 992 / 999 | 992 / 999 / 997 |
| Churn: longest time without a commit | 11,533 / 10,851 / 12,749 | 11,688 / 11,883 / 13,217 |
| Initial load, s | 12.2 / 10.8 / 15.1 | 12.5 / 11.6 / 13.9 |
| Server CPU time, s | 842 / 808 / 962 | 849 / 847 / 965 |
| Peak resident memory, GB | 13.7 / 13.9 / 14.0 | 13.8 / 13.7 / 13.8 |

Every median of 0.5.0 is inside the range of 0.4.0. In the two quiet pairs, the storm during churn took 2 to 4% longer, stale hits during churn
24 to 39% longer, and the servers used 1 to 5% more CPU time. Peak rates and faults were not measured in these runs.

## Release 0.4.0 against 0.3.0

The releases ran alternately on one machine with 32 vCPUs, each with its own `factd bench`, so a difference includes changes to the
benchmark. Release 0.3.0 is `2614c0b`. Every run converged with no violation. The causes of the regressions were not profiled in these runs.

### Quiet host, three runs each

Here 0.4.0 is `2b53f1f`, which precedes several fixes to lease scheduling. The host wait was 13 / 2 / 2 s for 0.3.0 and 5 / 2 / 12 s for 0.4.0.
Peak rates are of `compare.json`, and the other rows of the first 67 s of `fulwood-small.json`. Times are in ms.

| Measure | 0.3.0 | 0.4.0 | Change of the median |
| --- | --- | --- | --- |
| Peak commits/s | 493,648 / 506,974 / 528,818 | 389,885 / 399,311 / 382,092 | **23% lower** |
| Commits per server CPU second | 29,130 / 30,593 / 31,702 | 22,464 / 22,959 / 21,762 | **27% lower** |
| Peak evidence writes/s | 83,048 / 83,519 / 83,704 | 76,156 / 75,700 / 73,023 | **9% lower** |
| Peak lookups/s, millions | 6.71 / 7.18 / 7.51 | 6.76 / 6.77 / 6.36 | 6% lower; the ranges overlap |
| Lookups per server CPU second | 497,954 / 511,766 / 524,681 | 480,097 / 482,501 / 461,739 | **6% lower** |
| Recovery, storm 1 | 3,318 / 3,315 / 3,300 | 3,363 / 3,358 / 3,372 | 1.5% longer |
| Recovery, storm 2 | 3,303 / 3,293 / 3,281 | 3,342 / 3,300 / 3,381 | 1.5% longer |
| Recovery, storm 3 | 3,287 / 3,280 / 3,278 | 3,302 / 3,280 / 3,314 | 0.7% longer |
| Recovery, storm 4, during churn | 5,570 / 5,308 / 5,433 | 6,309 / 6,023 / 6,291 | **16% longer** |
| Stale-hit p99, storm 1 | 121 / 137 / 100 | 178 / 144 / 190 | **47% longer** |
| Stale-hit p99, storm 2 | 109 / 67 / 58 | 92 / 87 / 187 | Longer; the ranges overlap |
| Stale-hit p99, storm 3 | 49 / 47 / 109 | 96 / 90 / 89 | Longer; the ranges overlap |
| Stale-hit p99, storm 4 | 74 / 65 / 69 | 115 / 106 / 106 | **54% longer** |
| Stale-hit p99, churn | 82 / 66 / 71 | 106 / 187 / 151 | **2.1 times as long** |
| Churn: `max_stale_ms` | 8,848 / 8,668 / 8,748 | 11,928 / 17,821 / 11,909 | **36% longer**; now misses its target |
| Churn: wasted compute | 1.3 / 1.1 / 1.2% | 2.3 / 2.3 / 2.3% | **1.1 points higher** |
| Churn: VALID lookups of dependents | 49.7 / 50.0 / 49.9% | 54.1 / 52.5 / 52.9% | 3 points higher |
| All lookups that are not VALID, storm 3 | 3.0 / 3.0 / 3.1% | 1.9 / 2.0 / 1.9% | 36% fewer |
| Lookup p50, whole run | 2.0 / 1.9 / 1.9 | 1.3 / 1.3 / 1.3 | 31% shorter |
| Lookup p99, whole run | 8.1 / 6.8 / 7.4 | 5.3 / 9.2 / 8.0 | The ranges overlap |
| Lookup p99, storm 1 | 24.1 / 21.6 / 17.5 | 12.1 / 16.2 / 12.4 | 43% shorter |
| Initial load, s | 10.5 / 9.9 / 9.8 | 11.2 / 11.2 / 11.3 | **13% longer** |
| Server CPU time, s | 854 / 837 / 830 | 815 / 826 / 838 | The ranges overlap |

### Contended host, one run each

Here 0.4.0 is `046370c`, and the shapes have seed 7301. The host wait is large and differs between the releases, so these runs
establish neither a gain nor a regression. For 0.3.0 and 0.4.0 it was 262 and 545 s over `deep`, `mesh` and `wide-pool`, and 485 and 560 s over
`feed` and `stream`. It was 316 s over `dynamic` and `burst` for 0.3.0, and 129 s over `dynamic` for 0.4.0. Semicolons separate storms, and times are in ms.

| Workload | Release | Recovery | Stale-hit p99 | Lookup p99 | Server CPU, s |
| --- | --- | --- | --- | --- | --- |
| `deep` | 0.3.0 | 487; 443; 2,563; 3,313 | 1,347 | 50 | 486 |
| | 0.4.0 | 432; 371; 3,791; 2,554 | 2,759 | 91 | 444 |
| `mesh` | 0.3.0 | 1,661; 1,206; 1,076 | 506 | 91 | 552 |
| | 0.4.0 | 1,431; 1,123; 1,434 | 657 | 207 | 557 |
| `feed` | 0.3.0 | 13,543 | 925 | 214 | 413 |
| | 0.4.0 | 3,004 | 863 | 458 | 423 |
| `stream` | 0.3.0 | 3,483; 1,704; 77; 1,365 | 1,295 | 616 | 425 |
| | 0.4.0 | 3,763; 4,919; 263; 2,630 | 1,202 | 319 | 469 |
| `dynamic` | 0.3.0 | 2,887; 3,299 (floor 2,237); 1,624 | 350 | 108 | 412 |
| | 0.4.0 | 1,574; 4,204 (floor 3,312); 1,499 | 292 | 56 | 405 |
| `wide-pool` | 0.3.0 | 1,736; 1,925; 1,233 | 165-370 | 17-111 | 388 |
| | 0.4.0 | 2,710; 2,346; 2,247 | 465-543 | 167-282 | 463 |
| `burst` | 0.3.0 | 2,242; 1,911; 2,032 | 23,101 | 21,152, with 23% refused | 568 |
| | 0.4.0 | Not run | | | |

## Earlier figures

These figures were published with release 0.3.0, with the targets of that release. They are of `7d8f309` unless a section names another commit.
The node faults, worker faults, `smoke` and the further workloads were not measured again.

### Storms, churn and faults

```sh
bin/factd bench --workload workloads/smoke.json --report report.json
bin/factd bench --workload workloads/fulwood-small.json --report report.json
bin/factd bench --workload workloads/wide-pool.json --duration 19 --report report.json
```

A run is these commands and that of the next section, about 9,000 vCPU seconds. **The host wait was 329 / 2,113 / 9 s**, so only run 3
had a quiet host. The last two files have 2.5 million facts and 60,000 lookups/s, and a storm makes 300,000 facts stale. PostgreSQL ran none.

| Workload | `violation_count` | `converged` | Achieved over scheduled lookup rate | First storm: recovery over floor |
| --- | --- | --- | --- | --- |
| `smoke` | 0 / 0 / 0 | In all runs | 1.000 / 1.000 / 1.000 | 1.36 / 1.26 / 1.23 (floor 365 ms) |
| `fulwood-small` | 0 / 0 / 0 | In all runs | 1.000 / 1.000 / 1.000 | 1.16 / 1.17 / 1.17 (floor 2,854 ms) |

Rows that name no workload are of `fulwood-small`, whose later storms are those at 20 s and 30 s. Times are in ms.

| Measure | factd | Target | Result | Roofline |
| --- | --- | --- | --- | --- |
| Storm recovery | First 3,315 / 3,327 / 3,333; later 3,277-3,340 (1.14-1.17x floor) | 1.2x floor | Met | 3,200 (1.12x) |
| Stale-hit p99 in a storm | First 131 / 112 / 166; at 20 s 154 / 56 / 77; at 30 s 56 / 46 / 52 | 100 | **Missed** in every first storm and 1 of 6 later ones | 12-49 |
| Stale-hit p99 in churn | 83 / 820 / 83 | 100 | **Missed** in run 2 | 12-49 |
| Storm recovery, `wide-pool` (floor 178) | First 1,377 / 2,372 / 1,506; later 929-966 / 1,979-2,250 / 930-1,089 | 600 | **Missed** | 200 |
| Acknowledgement of a storm's write, slowest of 7 | 10.4 / 82 / 8.8 | 10 | **Missed** in 1 / 4 / 0 storms | 1.1-1.4 |
| The same, `wide-pool`, slowest of 3 | 5.7 / 22 / 5.1 | 10 | **Missed** in run 2 | 1.1-1.4 |
| Lookup p99 in a storm | First 18 / 24 / 22; later 3.7-24 | 2 | **Missed** | 0.17 |
| Lookup p99.9 in a storm | First 32 / 36 / 41; later 5.9-37 | 10 | **Missed** in every first storm and 3 of 6 later ones | 0.17 |
| Leader killed in a storm: gap in VALID lookups | 21 / 110 / 27 | 50 | **Missed** in run 2 | 0.17 after the hedge delay |
| Leader killed: gap in writes | 177 / 400 / 228 | 450 | Met | 2.1-2.6 after detection |
| Leader killed: gap in commits | 282 / 831 / 279 | 450 | **Missed** in run 2 | 2.1-2.6 after detection |
| Spurious elections under full load | `election_count` is 0 in all 9 reports of `wide-pool` and `bench/compare`, and 7 with the leader killed | None | Met | |
| Storm with the leader killed | 3,332 / 6,573 / 3,339 (1.17 / 2.30 / 1.17x) | 1.7x floor | **Missed** in run 2 | 3,200 |
| Storm with 10% of workers paused | 3,530 / 7,574 / 3,529 (1.24 / 2.65 / 1.24x) | 1.7x floor | **Missed** in run 2 | 3,400 |
| Storm with 10% of workers killed | 4,650 / 6,054 / 3,593 (1.63 / 2.12 / 1.26x) | 1.7x floor | **Missed** in run 2 | 3,400 |
| Churn at 50/s: `ack_p99_ms` | 1,003 / 1,075 / 999 | 1,100 | Met | 1.1-1.4 without coalescing |
| Churn: `max_stale_ms` | 8,746 / 19,990 / 8,851 | 10,000 | **Missed** in run 2 | 3,200, or 6,100 beside a storm |
| Churn: wasted compute | 1.0 / 2.5 / 1.1% | 10% | Met | 0 |
| Unrelated storm during churn | 5,414 / 8,067 / 5,357 (1.90 / 2.82 / 1.88x) | 2.5x floor | **Missed** in run 2 | 3,200 |

- The stale-hit p99 is 197 / 558 / 205 ms with the leader killed, 47 / 610 / 47 ms with workers paused, and 292 / 346 / 93 ms with workers killed.
- `wide-pool` has 6,400 slots instead of 400. In its storms, the lookup p99 is 21-40 / 87-168 / 19-64 ms and the stale-hit p99 133-211 / 313-497 / 106-331 ms.
- The initial load takes 10.2 / 10.4 / 11.0 s. A 140 s run of `fulwood-small` costs the three nodes 1,261-1,372 CPU seconds, 13.8 GB of
  peak resident memory and 2.6-3.1 GB of disk. [The transport entry](peer-transport.md#the-cost-of-tls-and-tokens) has the cost of TLS and tokens.

### Node faults in quick succession

```sh
bin/factd bench --workload workloads/node-faults.json --report report.json
```

The graph has 25,000 facts, with 60,000 lookups/s. Storms start at 3, 7 and 11 s, each followed after 0.1 s by a fault of 2 s. Every node
leads some shards, and nodes 2 and 1 may lead the root group by then. The host waits are those of the previous section, and gaps are in ms.

| Fault | VALID lookups (target 50) | Writes | Commits | Target for both | Result |
| --- | --- | --- | --- | --- | --- |
| Leader paused | 36 / 39 / 20 | 1,020 / 886 / 1,030 | 1,089 / 1,180 / 1,080 | 1,500 | Met |
| Node 2 paused | 17 / 21 / 39 | 32 / 36 / 1,084 | 1,064 / 1,112 / 1,101 | 1,500 | Met |
| Node 1 killed | 10 / 14 / 15 | 833 / 353 / 129 | 124 / 150 / 131 | 450 | Lookups and commits met; writes **missed** in run 1 |

- A gap ends with any VALID answer, so single lookups wait longer: in the storms with a pause, the lookup p99 is 195-414 ms and the p99.9 948-990 ms.
- This workload has more writes than its 32 slots can follow, so its storms overlap and take 3.6-10.8 s, with a floor of 0.36 s.
- The killed node is ready 1.9-2.1 s after its restart.
- Killing the client's node in the first storm of `fulwood-small.json`, before the JVMs are warm, gave a gap of 86 ms in both of two runs of an
  earlier commit. It was not measured again.

[Failover](failover.md) explains the gaps.

### Further workloads

```sh
bin/factd bench --workload workloads/wide-fan-in.json --duration 32 --report report.json
bin/factd bench --workload workloads/dynamic-routing.json --duration 5 --report report.json
bin/factd bench --workload workloads/deep-chain.json --duration 26 --report report.json
```

These [other graph shapes](../workloads/README.md) were measured separately, **not on `7d8f309`**.
[Dynamic graphs](dynamic-graphs.md) has the details. Times are in ms.

| Workload, code and host wait | Storm | Recovery | Floor | Stale-hit p99 |
| --- | --- | --- | --- | --- |
| `wide-fan-in`; `4ad8941` plus `4c930d6` and `8bd0fde`; at most 13 / 4 / 5 s | Market | 4,943 / 5,204 / 5,345 | 4,561 | 4,801 / 5,009 / 5,014 (`wait_ms` is 5,000) |
| | Mandates | 2,600 / 2,613 / 2,603 | 785, or 1,753 with background writes | 1,801 / 1,815 / 1,805 |
| | Market, node paused | 5,200 / 4,919 / 5,205 | 4,560 | 4,555 / 4,272 / 4,559 |
| `dynamic-routing`; about `5d455a3` plus `ff6ca94`; at most 24 / 34 / 15 s | First | 653 / 849 / 849 | 393 | 255 / 390 / 343 |
| `deep-chain`; release 0.2.0, one run | First | 638 | 287 | 436 |
| | Second | 958 | 858 | 400 |

## The first three storms, on the released code

The later scheduling fixes did not restore the stale-hit wait of `fulwood-small`. Three alternating runs of 34 s, each with a host wait
below 4 s. Times are in ms.

| Measure | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Recovery over the floor, nine storms | 1.14-1.17 | 1.15-1.19 |
| Stale-hit p99, first storm | 159 / 135 / 112 | 193 / 180 / 201 |
| Stale-hit p99, later storms | 48-119 | 82-122 |
| Lookup p99, first storm | 26 / 20 / 18 | 16 / 11 / 18 |
| Lookup p99, later storms | 3.7-10.4 | 2.9-9.4 |
