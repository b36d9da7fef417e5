# The first working version as a baseline

The tag `first-working` is commit `60e31e7ad503023a016715596b5a0899df5a8819`. All runs are on 32 vCPUs of AMD EPYC under nested
virtualization, with all processes on one machine.

## Against `7d8f309`

`bin/factd bench --workload workloads/fulwood-small.json` ran alternately on both commits, with `--duration 26` on `first-working`,
so only the load and the first two storms are comparable. The vCPUs waited 819 / 25 / 1 s for the host in its runs, and 329 / 2,113 / 9 s in
the others, which included three more workloads and took four times as long. Every run converged with no violation. Times are in ms.

| Figure | `first-working` | Median of [`7d8f309`](../docs/performance.md) over this median |
| --- | --- | --- |
| Initial load, s | 30.2 / 17.3 / 17.2 | 0.60 |
| Achieved over scheduled lookup rate | 1.000 in each | 1.00 |
| First storm: recovery | 7,956 / 3,972 / 3,358 (2.79 / 1.39 / 1.18x floor) | 0.84 |
| First storm: lookup p99 | 1,184 / 167 / 277 | 0.08 |
| First storm: stale-hit p99 | 1,215 / 831 / 448 | 0.16 |
| Second storm: recovery | 6,101 / 3,325 / 3,340 | 0.99 |
| Second storm: lookup p99 | 623 / 82 / 72 | 0.15 |
| Second storm: stale-hit p99 | 692 / 235 / 197 | 0.33 |

The gains are in the tails and the load. On a quiet host, in run 3, `first-working` recovers within 1% of `7d8f309`. In nine earlier short runs,
its first storm took 3,317-4,471 ms and its second 3,269-3,531 ms. Storms of `wide-pool.json` took 3,169-8,989 ms on the commit before it.

## Earlier figures of docs/performance.md

The columns come from different machines of one type, so a small difference may be the host's. The host wait in factd's earlier runs of `bf341ea`,
`c368110` and `7632e6a` was at most 21 s. Below the rows of `bench/compare`, the last column judges runs 1 and 3 of `7d8f309`. Its run 2, with a host wait of 2,113 s,
is worse than the previous column in nearly every figure of churn, of faults in `fulwood-small`, and of `wide-pool`. Times are in ms, and PostgreSQL's figures are in parentheses.

| Figure | `d96da17` (`bench/compare`) or `a719deb` | `bf341ea` (`node-faults`: `0c565b1`) | `c368110` and `7632e6a` | `7d8f309` against the previous column |
| --- | --- | --- | --- | --- |
| `bench/compare`: recovery | 3,341 / 3,394 / 3,342 (6,239 / 4,954 / 4,855) | 3,298 / 3,314 / 3,290 (6,366 / 4,493 / 4,601) | 3,314 / 3,309 / 3,306 (6,149 / 4,551 / 4,530) | Same |
| Acknowledgement | | 2.8 / 7.9 / 8.1 (1,439 / 1,055 / 1,184) | 6.6 / 3.3 / 4.8 (1,471 / 1,115 / 1,054) | Better median; the ranges overlap |
| Lookup p99 | 9.1 / 12.6 / 6.8 (1.56 / 0.99 / 0.92) | 5.6 / 18.7 / 6.4 (1.35 / 1.04 / 0.91) | 17.9 / 7.5 / 12.7 (1.29 / 1.07 / 0.93) | Better median; the ranges overlap |
| Lookup p99.9 | | 10.02 / 26.8 / 9.8 (2.9 / 2.7 / 2.6) | 31.5 / 12.0 / 31.1 (3.3 / 2.8 / 2.8) | Better median; the ranges overlap |
| Peak commits/s | With 6 shards instead of 9: 259,666 / 242,151 / 259,201 (110,268 / 195,791 / 193,214) | 476,280 / 489,734 / 476,658 (107,121 / 212,370 / 207,374) | 481,222 / 473,878 / 517,805 (105,294 / 210,720 / 205,255) | Median 4% better; the ranges overlap |
| Peak lookups/s, millions | 2.82 / 2.26 / 2.76 (3.10 / 3.33 / 3.32) | 7.06 / 7.01 / 7.37 (2.93 / 3.19 / 3.25) | 6.83 / 7.24 / 6.90 (2.79 / 3.07 / 3.10) | Same |
| Lookups per server CPU second | 457,829 / 345,611 / 403,818 | 509,086 / 509,395 / 521,218 (125,019 / 130,233 / 146,192) | 502,146 / 501,302 / 502,401 (126,270 / 115,722 / 135,753) | Median 0.7% worse, and below the target |
| `fulwood-small`: initial load, s | 13.2-13.8 | 9.8-10.6 | 9.6-10.6 | Slightly worse |
| Recovery, first and later storms | 3,335-3,340, 3,269-3,364 | 3,303-3,351, 3,280-3,350 | 3,298-3,329, 3,281-3,306 | Same |
| Acknowledgement | | 1.9-9.8, and once 30 | 1.9-7.4 | Worse |
| Lookup p99, first and later storms | 9.6-14.5, 4.9-10.8 | 19-29, 5.0-20 | 16-33, 3.4-13 | Same, but one later storm is worse |
| Lookup p99.9, first and later storms | | 29-42, 8.1-28 | 26-44, 5.0-32 | Same, but one later storm is worse |
| Stale-hit p99, first and later storms | 128-208, 58-116 | 110-143, 49-132 | 89-145, 44-143 | Worse maxima |
| Stale-hit p99 in churn | | 90-119 | 66-74 | Worse |
| Churn: `ack_p99_ms` | | 990-1,003 | 990-1,001 | Same |
| Churn: `max_stale_ms` | 12,256-12,875 | 8,838-9,361 | 9,088-10,117 | Better |
| Churn: wasted compute | 2.7% | 2.7-2.8% | 0.6-1.2% | Same |
| Unrelated storm during churn | 5,144-9,901 | 5,566-8,024 | 4,881-5,124 | Worse |
| Leader killed: gaps in lookups, writes and commits | 23-41 (any status), 332-344, 377-389 | 27-50, 224-239, 267-308 | 22-25, 220-251, 278-303 | Same |
| Storm with the leader killed, workers paused, workers killed | 4,162-4,251, 3,521-3,533, 3,569-3,576 | 3,321-3,332, 3,534-3,569, 3,555-3,575 | 3,335-3,348, 3,518-3,524, 3,560-3,589 | Same, but worse with workers killed in run 1 |
| Their stale-hit p99 | | 205-229, 536-545, 53-168 | 197-217, 539-548, 73-99 | 11 times better with workers paused; worse with workers killed in run 1 |
| Server CPU, s; disk, GB | 1,292-1,337; 5.7-6.1 | 1,365-1,382; 2.7-2.8 | 1,310-1,330; 2.9-3.1 | More CPU in run 3; less disk |
| `wide-pool`: recovery, first and later storms | 1,846-3,492 in all | 1,209-1,371, 878-1,702 | 1,278-1,354, 933-1,294 | Worse in first storms, better maximum in later ones |
| Lookup p99; stale-hit p99 | 177-298 (lookups) | 15-60; 196-926 | 23-70; 184-494 | Same; better |
| `node-faults`, leader paused: gaps in lookups, writes and commits | | 30-96, 900-1,056, 1,095-1,150 | 19-26, 1,015-1,170, 1,031-1,089 | Worse for lookups in run 1 |
| Node 2 paused | | 22-48, 21-1,067, 1,072-1,176 | 7-52, 21-43, 1,090-1,161 | Worse for writes in run 3 |
| Node 1 killed | | 10-20, 116-340, 108-154 | 35-43, 331-419, 129-162 | Better for lookups; writes worse in run 1, better in run 3 |
