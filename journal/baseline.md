# The first working version as a baseline

The tag `first-working` is commit `60e31e7ad503023a016715596b5a0899df5a8819`. It is compared here with commit
`a719deb`, on 32 vCPUs of AMD EPYC under nested virtualization, with all processes on one machine.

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
