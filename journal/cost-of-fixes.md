# What the fixes since 0.6.0 cost

**Question.** Do the bug fixes since release 0.6.0 slow down storms, lookups, writes or commits?

**Method.** Release 0.6.0 (`1ead8032`) and `95e03065` ran alternately, three times each, with 0.6.0 first and no warm-up run.
Each build used its own benchmark and SDK, on a new three-node cluster with default settings. The machine was virtual and otherwise idle:
32 vCPUs of AMD EPYC, 128 GiB and JDK 25. Part of its memory was touched once before the runs. Its host withheld at most 0.3% of a run's CPU time.

```sh
bin/factd bench --workload workloads/fulwood-small.json --duration 34 --report report.json
bin/factd bench --peak --workload workloads/fulwood-small.json --report peak.json
```

**Result.** These workloads show no clear cost. All twelve invocations converged with no violation, and the storm runs had no refused
lookup and no election. Slashes separate runs, and none was discarded. Times are in ms unless stated. The last column marks a median of
`95e03065` that is outside 0.6.0's range.

| Measure | 0.6.0 | `95e03065` | Outside the range |
| --- | --- | --- | --- |
| Recovery, storm 1 | 3,539 / 3,437 / 3,470 | 3,457 / 3,434 / 3,407 | better |
| Recovery, storm 2 | 3,375 / 3,356 / 3,319 | 3,327 / 3,365 / 3,328 | |
| Recovery, storm 3 | 3,346 / 3,328 / 3,325 | 3,325 / 3,334 / 3,348 | |
| Acknowledgement of a storm's write, slowest | 5.2 / 4.5 / 6.4 | 5.5 / 4.3 / 5.0 | |
| Lookup p50 | 1.31 / 1.16 / 1.17 | 1.23 / 1.14 / 1.08 | better |
| Lookup p99 | 9.4 / 6.9 / 7.7 | 7.4 / 6.6 / 6.3 | better |
| Lookup p99, storm 1 | 13.8 / 12.4 / 12.9 | 12.8 / 10.8 / 11.0 | better |
| Lookup p99, storm 2 | 6.6 / 6.8 / 7.9 | 7.0 / 6.0 / 6.9 | |
| Lookup p99, storm 3 | 6.1 / 5.5 / 4.8 | 6.3 / 8.0 / 4.4 | **worse** |
| Stale-hit p99, storm 1 | 158 / 123 / 136 | 126 / 149 / 121 | |
| Stale-hit p99, storm 2 | 80 / 77 / 79 | 82 / 73 / 82 | **worse** |
| Stale-hit p99, storm 3 | 77 / 66 / 72 | 84 / 76 / 70 | |
| Write p50 | 2.85 / 2.50 / 2.43 | 2.46 / 2.34 / 2.23 | better |
| Write p99 | 11.9 / 10.3 / 9.4 | 9.4 / 10.7 / 8.8 | |
| Server CPU time in 34 s, s | 210 / 195 / 194 | 194 / 192 / 185 | better |
| Initial load, s | 13.2 / 12.3 / 12.4 | 12.5 / 12.6 / 11.7 | |
| Peak resident memory of the three nodes, GB | 6.69 / 6.45 / 6.91 | 6.86 / 6.59 / 6.54 | |
| Disk space of the three nodes, GB | 2.08 / 2.04 / 2.09 | 2.09 / 2.22 / 1.99 | worse, by 0.1% |
| Peak commits/s, thousands | 389 / 421 / 403 | 403 / 409 / 411 | |
| Commits per server CPU second, thousands | 28.1 / 30.8 / 29.1 | 28.4 / 28.4 / 29.3 | |
| Peak lookups/s, millions | 8.92 / 9.19 / 8.46 | 8.72 / 8.85 / 9.13 | |
| Lookups per server CPU second, thousands | 768 / 794 / 722 | 730 / 768 / 772 | |
| Peak single-key writes/s while their repairs run, thousands | 67.8 / 74.7 / 67.7 | 71.4 / 70.8 / 73.1 | |
| Bytes that the servers allocate for a commit | 5,729 / 5,668 / 5,724 | 5,734 / 5,729 / 5,642 | worse, by under 1 byte |
| CPU time of workers and subscribers for a commit, µs | 14.9 / 13.7 / 14.2 | 14.7 / 14.5 / 14.1 | |

The two builds' ranges overlap in every row but server CPU time, where they are 0.05 s apart, so three runs establish
neither a loss nor a gain. Many figures improved from run to run
in both builds, which favors `95e03065`, because it ran second in each pair.

**Not measured:** single and bulk writes without facts (`experiments/evidence/measure_writes.py`), faults, churn, many small clients,
TLS, the connectors, an upgraded cluster before `upgrade finalize`, and commits after `95e03065`.

## The fixes of outages, memory and long tasks

`d9d59a16` against `0f39cc48`, three alternating runs of `bench --peak --peak-phase 5s --seed 4417` on 32 cores. The host withheld 57 s from the first run of the old build, and about 1 s from the others. No run had a violation or an election.

| Figure | Before | After |
| --- | --- | --- |
| Peak lookups/s, millions | 5.79 / 9.10 / 8.98 | 8.59 / 9.08 / 9.14 |
| Peak commits/s, thousands | 243 / 371 / 352 | 380 / 378 / 379 |
| Peak single-key writes/s, thousands | 61 / 117 / 105 | 97 / 98 / 127 |

The writes vary too much to rule out a cost of a tenth. [Ordinary traffic](bugs/input-class-delays-waiting-lookups.md) was timed against an earlier build. Batched puts, the connectors and the full size were not timed.
