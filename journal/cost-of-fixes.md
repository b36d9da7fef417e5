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

## Release 0.7.0 against 0.6.0

**Method.** 0.6.0 (`1ead8032`) and 0.7.0 (`6ee7a9008`) ran alternately, three times each, as in the first section. 64 GiB of memory was touched before the runs.
The host withheld 197 / 3 / 3 s from 0.6.0's runs of the first three commands, and 11 / 2 / 2 s from 0.7.0's, of about 5,000 CPU seconds each. So **0.6.0's first run had a busy host.**
The last command ran on a second machine of the same kind, whose host withheld under 0.2 s from each run.

```sh
bin/factd bench --workload workloads/fulwood-small.json --duration 34 --report small.json
bin/factd bench --workload workloads/fulwood-fleet.json --report fleet.json
bin/factd bench --peak --workload workloads/fulwood-small.json --report peak.json
experiments/evidence/measure_writes.py bin/factd 3 9 bulk=17000000 single=2000000
```

All 18 invocations of `bench` converged with no violation and no election, and the storm runs had no refused lookup or write. No write of the last command failed. No run was discarded.

**Slower in 0.7.0:**

- **The stale-hit p99 of `fulwood-small.json` is 47% higher** over a whole run, and about 30% higher in each storm. An [earlier regression](bugs/input-class-delays-waiting-lookups.md) of this figure was only partly removed.
- **Batched puts are 12% slower,** in every pair, so the loss that once appeared on a busy machine is real. A record costs more on every node's `node` thread, and on the `client-io` threads of node 0, which receives the writes.
  The 690,000/s that was published for 0.6.0 came from a single run on another machine, and is not comparable.
- Peak commits are 4% lower. A commit takes 7% more CPU time on the servers and in the clients, and allocates 7% more.
- The fleet's servers use 5% more CPU time. The storms of `fulwood-small.json` take 1% to 2% longer, within 0.6.0's range.

**Faster:** the fleet's storms take a quarter less time, its lookup p99 has halved, and its load takes a third less time. Peak evidence writes with repairs are 60% higher.

**No clear change:** peak lookups, memory, and the rate of single writes without facts, although such a write costs about a quarter more on the `client-io` threads.

No loss was profiled or bisected. **Not measured:** commits after `6ee7a9008`, PostgreSQL, faults, churn, restarts, TLS and the connectors.

Times are in ms unless stated. A change is bold if the two builds' ranges do not overlap.

| `fulwood-small.json --duration 34` | 0.6.0 | 0.7.0 | Change of the median |
| --- | --- | --- | --- |
| Recovery, storm 1 | 3,575 / 3,437 / 3,413 | 3,475 / 3,521 / 3,526 | +2% |
| Recovery, storm 2 | 3,415 / 3,364 / 3,320 | 3,374 / 3,405 / 3,396 | +1% |
| Recovery, storm 3 | 3,402 / 3,317 / 3,313 | 3,348 / 3,345 / 3,396 | +1% |
| Acknowledgement of a storm's write, slowest | 4.9 / 4.6 / 4.5 | 4.9 / 4.5 / 5.0 | +5% |
| Lookup p50 | 1.43 / 1.16 / 1.07 | 1.13 / 1.14 / 1.13 | -3% |
| Lookup p99 | 9.6 / 6.5 / 7.1 | 5.2 / 5.6 / 6.8 | -21% |
| Lookup p99, storm 1 | 16.0 / 10.1 / 14.4 | 8.8 / 11.1 / 22.1 | -23% |
| Lookup p99, storm 2 | 7.0 / 7.2 / 5.5 | 5.7 / 5.6 / 5.7 | -19% |
| Lookup p99, storm 3 | 6.5 / 5.1 / 4.7 | 4.6 / 4.9 / 5.6 | -4% |
| Stale-hit p99 | 134 / 113 / 104 | 167 / 152 / 186 | **+47%** |
| Stale-hit p99, storm 1 | 163 / 142 / 117 | 187 / 164 / 212 | **+31%** |
| Stale-hit p99, storm 2 | 109 / 75 / 67 | 83 / 144 / 98 | +30% |
| Stale-hit p99, storm 3 | 78 / 63 / 64 | 81 / 89 / 78 | +27% |
| Write p99 | 14.7 / 9.8 / 9.1 | 8.2 / 8.1 / 8.9 | **-17%** |
| Server CPU time, s | 207 / 193 / 184 | 192 / 195 / 197 | +1% |
| Initial load, s | 14.3 / 12.6 / 11.7 | 13.0 / 13.2 / 12.4 | +4% |
| Peak resident memory of the three nodes, GB | 6.66 / 7.11 / 6.62 | 6.76 / 6.99 / 6.73 | +2% |

| `fulwood-fleet.json` | 0.6.0 | 0.7.0 | Change of the median |
| --- | --- | --- | --- |
| Recovery, storm 1 | 8,730 / 6,056 / 6,384 | 5,375 / 4,852 / 4,621 | **-24%** |
| Recovery, storm 2 | 6,684 / 6,160 / 5,098 | 4,643 / 4,356 / 4,088 | **-29%** |
| Recovery, storm 3 | 5,666 / 5,385 / 5,459 | 4,544 / 4,119 / 3,992 | **-25%** |
| Acknowledgement of a storm's write, slowest | 11.8 / 6.2 / 5.8 | 7.1 / 6.0 / 8.2 | +14% |
| Lookup p50 | 25.4 / 12.9 / 10.7 | 4.9 / 2.7 / 2.3 | **-79%** |
| Lookup p99 | 239 / 192 / 228 | 112 / 133 / 99 | **-51%** |
| Stale-hit p99 | 1,233 / 2,144 / 1,132 | 904 / 1,001 / 875 | **-27%** |
| Write p99 | 407 / 390 / 459 | 68 / 85 / 81 | **-80%** |
| Server CPU time, s | 445 / 477 / 474 | 488 / 500 / 495 | **+5%** |
| Initial load, s | 33.9 / 28.4 / 28.4 | 18.5 / 18.0 / 18.2 | **-36%** |
| Peak resident memory of the three nodes, GB | 7.62 / 7.16 / 7.23 | 7.34 / 7.43 / 7.44 | +3% |

| `--peak` | 0.6.0 | 0.7.0 | Change of the median |
| --- | --- | --- | --- |
| Commits/s, thousands | 403 / 414 / 412 | 389 / 396 / 402 | **-4%** |
| Commits per server CPU second, thousands | 28.8 / 29.6 / 29.2 | 26.7 / 27.4 / 27.7 | **-6%** |
| Lookups/s, millions | 8.74 / 9.20 / 8.99 | 8.98 / 9.21 / 9.15 | +2% |
| Lookups per server CPU second, thousands | 751 / 768 / 766 | 746 / 752 / 754 | -2% |
| Evidence writes/s while their repairs run, thousands | 60 / 73 / 71 | 110 / 122 / 113 | **+60%** |
| Bytes that the servers allocate for a commit | 5,729 / 5,720 / 5,714 | 6,126 / 6,123 / 6,078 | **+7%** |
| CPU time of workers and subscribers for a commit, µs | 14.4 / 14.0 / 14.0 | 15.6 / 15.0 / 14.9 | **+7%** |

| `measure_writes.py` | 0.6.0 | 0.7.0 | Change of the median |
| --- | --- | --- | --- |
| Batched puts, thousand records/s | 784 / 807 / 775 | 687 / 693 / 679 | **-12%** |
| Node 0's CPU time for such a record, µs | 3.31 / 3.22 / 3.25 | 3.84 / 3.73 / 3.84 | **+18%** |
| Of that, its `node` thread | 1.20 / 1.16 / 1.20 | 1.37 / 1.35 / 1.40 | **+14%** |
| Of that, its `client-io` threads | 0.86 / 0.86 / 0.89 | 1.13 / 1.04 / 1.07 | **+24%** |
| Single writes/s, thousands | 232 / 260 / 236 | 215 / 254 / 259 | +8% |
| Node 0's CPU time for such a write, µs | 7.79 / 7.14 / 8.55 | 9.02 / 7.62 / 7.49 | -2% |
| Of that, its `client-io` threads | 2.12 / 2.05 / 2.04 | 2.87 / 2.54 / 2.51 | **+24%** |
