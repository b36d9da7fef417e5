# The first working version as a baseline

The tag `first-working` is commit `60e31e7ad503023a016715596b5a0899df5a8819`. All runs are on 32 vCPUs of AMD EPYC under nested
virtualization, with all processes on one machine.

## Against `c368110`

`bin/factd bench --workload workloads/fulwood-small.json` ran alternately on both commits, with `--duration 26` on `first-working`,
so only the load and the first two storms are comparable. The vCPUs waited 2 / 24 / 1 s for the host in its runs, and 4 / 4 / 3 s in
the others. Times are in ms.

| Figure | `first-working` | `c368110` |
| --- | --- | --- |
| Initial load, s | 22.0 / 18.1 / 15.6 | 10.0 / 10.6 / 9.9 |
| First storm: recovery | 4,471 / 3,432 / 3,317 | 3,323 / 3,329 / 3,298 |
| First storm: lookup p99 | 339 / 127 / 76 | 33 / 20 / 16 |
| First storm: stale-hit p99 | 1,160 / 577 / 602 | 128 / 122 / 89 |
| Second storm: recovery | 3,444 / 3,387 / 3,277 | 3,299 / 3,306 / 3,296 |
| Second storm: lookup p99 | 57 / 196 / 63 | 7.7 / 8.3 / 6.2 |
| Second storm: stale-hit p99 | 201 / 286 / 196 | 130 / 143 / 103 |

The gains are in the tails and the load. The best run of `first-working` recovers as fast as `c368110`.

## Figures of `bf341ea` in docs/performance.md

The two columns come from different machines of one type, so a small difference may be the host's. The vCPUs waited 7 / 10 / 3 s
and then 18 / 21 / 11 s in factd's runs of `bench/compare`, and 21 / 9 / 18 s and then 3-11 s in those of `fulwood-small`. The earlier
`node-faults` figures are five runs of `0c565b1`. Times are in ms, and PostgreSQL's figures are in parentheses.

| Figure | `bf341ea` | `c368110` and `7632e6a` | Change |
| --- | --- | --- | --- |
| `bench/compare`: recovery | 3,298 / 3,314 / 3,290 (6,366 / 4,493 / 4,601) | 3,314 / 3,309 / 3,306 | |
| Acknowledgement | 2.8 / 7.9 / 8.1 (1,439 / 1,055 / 1,184) | 6.6 / 3.3 / 4.8 | |
| Lookup p99 | 5.6 / 18.7 / 6.4 (1.35 / 1.04 / 0.91) | 17.9 / 7.5 / 12.7 | Worse median |
| Lookup p99.9 | 10.02 / 26.8 / 9.8 (2.9 / 2.7 / 2.6) | 31.5 / 12.0 / 31.1 | Worse |
| Peak commits/s | 476,280 / 489,734 / 476,658 (107,121 / 212,370 / 207,374) | 481,222 / 473,878 / 517,805 | |
| Peak lookups/s, millions | 7.06 / 7.01 / 7.37 (2.93 / 3.19 / 3.25) | 6.83 / 7.24 / 6.90 | 2% worse |
| Lookups per server CPU second | 509,086 / 509,395 / 521,218 (125,019 / 130,233 / 146,192) | 502,146 / 501,302 / 502,401 | 1% worse |
| `fulwood-small`: recovery, first and later storms | 3,303-3,351, 3,280-3,350 | 3,298-3,329, 3,281-3,306 | |
| Acknowledgement | 1.9-9.8, and once 30 | 1.9-7.4 | Better |
| Lookup p99, first and later storms | 19-29, 5.0-20 | 16-33, 3.4-13 | Better in later storms |
| Lookup p99.9, first and later storms | 29-42, 8.1-28 | 26-44, 5.0-32 | |
| Stale-hit p99, first and later storms | 110-143, 49-132 | 89-145, 44-143 | The storm at 20 s is worse at `c368110`, but not at `7632e6a` |
| Stale-hit p99 in churn | 119 / 92 / 90 | 66-74 | Better |
| Churn: `ack_p99_ms` | 990-1,003 | 990-1,001 | |
| Churn: `max_stale_ms` | 9,361 / 8,874 / 8,838 | 9,088-10,117 | Worse: 3 of 6 runs miss the target |
| Churn: wasted compute | 2.7-2.8% | 0.6-1.2% | Better |
| Unrelated storm during churn | 8,024 / 5,576 / 5,566 | 4,881-5,124 | Better |
| Leader killed: gaps in lookups, writes and commits | 27-50, 224-239, 267-308 | 22-25, 220-251, 278-303 | Better for lookups |
| Storm with the leader killed, workers paused, workers killed | 3,321-3,332, 3,534-3,569, 3,555-3,575 | 3,335-3,348, 3,518-3,524, 3,560-3,589 | |
| Their stale-hit p99 | 205-229, 536-545, 53-168 | 197-217, 539-548, 73-99 | |
| Server CPU, s; disk, GB | 1,365-1,382; 2.7-2.8 | 1,310-1,330; 2.9-3.1 | Less CPU, more disk |
| `wide-pool`: recovery, first and later storms | 1,209-1,371, 878-1,702 | 1,278-1,354, 933-1,294 | |
| Lookup p99; stale-hit p99 | 15-60; 196-926 | 23-70; 184-494 | Worse; better |
| `node-faults`, leader paused: gaps in lookups, writes and commits | 30-96, 900-1,056, 1,095-1,150 | 19-26, 1,015-1,170, 1,031-1,089 | Better for lookups, worse for writes |
| Node 2 paused | 22-48, 21-1,067, 1,072-1,176 | 7-52, 21-43, 1,090-1,161 | One run misses the lookup target |
| Node 1 killed | 10-20, 116-340, 108-154 | 35-43, 331-419, 129-162 | Worse for lookups and writes |

## Against `bf341ea`

`bin/factd bench --workload workloads/fulwood-small.json` ran alternately on both commits, with `--duration 26` on `first-working`,
so only the load and the first two storms are comparable. The vCPUs waited 70 / 1 / 1 s for the host in its runs, and 21 / 9 / 18 s in
the others, which took three times as long. Times are in ms.

| Figure | `first-working` | `bf341ea` |
| --- | --- | --- |
| Initial load, s | 26.6 / 16.1 / 16.2 | 10.6 / 10.1 / 9.8 |
| First storm: recovery | 4,148 / 3,539 / 3,522 | 3,351 / 3,323 / 3,303 |
| First storm: lookup p99 | 152 / 92 / 185 | 28 / 29 / 19 |
| First storm: stale-hit p99 | 870 / 698 / 719 | 130 / 143 / 110 |
| Second storm: recovery | 3,531 / 3,269 / 3,270 | 3,350 / 3,337 / 3,302 |
| Second storm: lookup p99 | 186 / 51 / 61 | 20 / 9.8 / 8.6 |
| Second storm: stale-hit p99 | 306 / 204 / 220 | 132 / 74 / 78 |

The second storm's recovery is 1-2% slower than that of `first-working` on a quiet host.

## Earlier figures of docs/performance.md

| Figure | `d96da17` (first five rows) or `a719deb` | `bf341ea` |
| --- | --- | --- |
| Storm recovery in `bench/compare`, ms | 3,341 / 3,394 / 3,342 (PostgreSQL 6,239 / 4,954 / 4,855) | 3,298 / 3,314 / 3,290 |
| Its lookup p99, ms | 9.1 / 12.6 / 6.8 (1.56 / 0.99 / 0.92) | 5.6 / 18.7 / 6.4 |
| Peak commits/s, 6 shards and then 9 | 259,666 / 242,151 / 259,201 (110,268 / 195,791 / 193,214) | 476,280 / 489,734 / 476,658 |
| Peak lookups/s, millions | 2.82 / 2.26 / 2.76 (3.10 / 3.33 / 3.32) | 7.06 / 7.01 / 7.37 |
| Lookups per server CPU second | 457,829 / 345,611 / 403,818 | 509,086 / 509,395 / 521,218 |
| `fulwood-small`: lookup p99, first and later storms, ms | 9.6-14.5, 4.9-10.8 | 19-29, 5.0-20, which is worse |
| Stale-hit p99, first and later storms, ms | 128-208, 58-116 | 110-143, 49-132 |
| Disk, GB | 5.7-6.1 | 2.7-2.8 |
| `wide-pool`: lookup p99 in a storm, ms | 177-298 | 15-60 |
| `--duration 26 --peer-delay-ms 1`, one run: recovery; acknowledgement; lookup p99, ms | 3,357 and 3,367; 14.7 and 12.9; 21 and 17 | Not repeated |

## Against `a719deb`

In these runs, a gap in lookups ended with an answer of any status.

```sh
bin/factd bench --workload workloads/fulwood-small.json --report report.json
```

The full run of `first-working` and the three of `a719deb` shared one machine, one after another. During the
former, the vCPUs waited 162 s for the host, against 2-8 s in the others, so it may overstate the gain. The three
short runs (`--duration 26`) were made earlier, on the same hardware. Times are in ms.

| Figure | `first-working`, 3 short runs | `first-working`, 1 full run | `a719deb`, 3 full runs |
| --- | --- | --- | --- |
| Initial load, s | | 24.1 | 13.8 / 13.2 / 13.4 |
| First storm (floor 2,854) | 4,016 / 3,521 / 3,952 | 4,819 | 3,337 / 3,335 / 3,340 |
| Second storm | 3,343 / 3,279 / 3,306 | 3,521 | 3,299 / 3,364 / 3,358 |
| Third storm | | 3,933 | 3,306 / 3,313 / 3,269 |
| Storm during churn | | 8,699 | 5,144 / 9,901 / 5,287 |
| Storm with workers paused | | 3,653 | 3,533 / 3,521 / 3,521 |
| Storm with the leader killed | | 3,884 | 4,166 / 4,251 / 4,162 |
| Storm with workers killed | | 3,567 | 3,569 / 3,576 / 3,571 |
| Lookup p99, whole run | 123 / 99 / 181 | 155 | 7.0 / 8.2 / 10.0 |
| Stale-hit p99, whole run | 727 / 623 / 825 | 818 | 86 / 91 / 97 |
| Churn: `max_stale_ms` | | 27,049 | 12,806 / 12,256 / 12,875 |
| Churn: recovery | | 3,514 | 3,977 / 4,211 / 3,945 |
| Churn: wasted compute | | 3.8% | 2.7% in each |
| Leader killed: gap in lookups | | 108 | 23 / 38 / 41 |
| Leader killed: gap in writes | | 398 | 341 / 344 / 332 |
| Leader killed: gap in commits | | 728 | 382 / 377 / 389 |
| Notice lag p99 | | 154 | 23 / 25 / 27 |
| Server CPU, s | 704 / 711 / 689 | 2,442 | 1,337 / 1,323 / 1,292 |
| Peak resident memory, GB | | 11.1 | 13.4 / 13.6 / 13.6 |

Server CPU is comparable only between runs of one length. A short run of `a719deb`, with `--peer-delay-ms 1`, took 384 s.

Storms of `wide-pool.json` took 3,169 to 8,989 ms on the commit before `first-working`. At `a719deb`, six
storms in two runs took 1,846 to 3,492 ms.

The gains are in tail latency, the first storm and CPU time. The second storm is no faster than in the short
runs: it was already within 5% of the 3.2 s that the functions and the background repairs need. Three figures
are worse than in the one full run of `first-working`: the storm with the leader killed, the recovery after
churn, and memory. The storm during churn is faster in two runs and slower in one.
