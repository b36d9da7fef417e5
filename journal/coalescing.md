# Churn coalescing

## Problem

A rate changes every 20 ms and its repairs take longer, so every commit is rejected. Hiding an acknowledged write
would break P2, so writes are held before they are acknowledged.

## Decisions

- **No state for a quiet key.** A key is hot only while a shard leader reports running repairs for it. Holding every
  repeated write until all shards had reported would have delayed a compare-and-set loop on a key with no dependents
  by two ticks for each write.
- **Holds are 1 s divided by a power of two**, and end at multiples of their length, so that several hot inputs of one
  fact leave a common window.
- **Lanes are linked.** A fact that is already stale through key A is in A's lane, so B would look finished and be
  published in every tick. B's lane now counts as running while A's is.
- **A hold passes 1 s only on evidence**: the deepest stale dependent got no commit in the window, or one repair was
  superseded twice. A stored estimate of each chain's time was rejected on paper, because one slow input that is not
  stale would have doubled the hold.

## Measurements

50 writes a second to a rate with 300,000 dependents, with an unrelated storm in the middle, one run on a busy host:

| Policy | Acknowledgement p99 | Longest stale | Wasted compute | Unrelated storm |
| --- | --- | --- | --- | --- |
| Equal turns for all lanes | 1,008 ms | 16.6 s | 3% | 3.58 times the floor |

The churning lane now yields two turns in three to the others; `docs/performance.md` has the result.

## Policies compared

`experiments/coalescing/run POLICY MILLIS --warmup 1` at commit `fca07da`, on 32 vCPUs (AMD EPYC), three runs each, all listed. No run had a
violation. Two rates change 50 times a second, one after the other, and 100 slots repair their dependents. A fixed hold applies only to
keys with recent repairs. Four clusters ran at once on 8 cores each, and were short of CPU: an unheld write took 29 to 96 ms at p50. So compare the
rows with each other, not with `docs/performance.md`. The host was busier in each first run. Times are in ms; a lookup waits at most 5,000.

75,000 dependents, whose repair takes about 2.9 s, for 15 s. A longest stale time above 15,000 means that some fact had no commit during the churn.

| Policy | Acknowledgement p99 | VALID lookups, % | Longest stale | Stale-hit p99 | Wasted compute, % |
| --- | --- | --- | --- | --- | --- |
| No hold | 356, 159, 105 | 0.04, 0.03, 0.02 | 21,419, 18,575, 18,355 | 5,194, 5,100, 5,087 | 60, 72, 74 |
| Fixed 125 | 693, 248, 216 | 0.07, 0.03, 0.08 | 19,598, 18,824, 18,474 | 5,210, 5,140, 5,116 | 34, 33, 34 |
| Fixed 1,000 | 1,087, 1,086, 1,094 | 21, 35, 34 | 19,317, 15,898, 15,712 | 3,338, 663, 762 | 8.5, 3.7, 3.8 |
| Adaptive, limit 250 | 1,062, 2,018, 568 | 19, 40, 19 | 19,479, 11,229, 18,083 | 3,897, 1,926, 1,640 | 7.5, 5.2, 8.7 |
| Adaptive, limit 500 | 896, 602, 569 | 18, 22, 21 | 18,314, 17,635, 17,616 | 1,823, 763, 944 | 8.6, 7.4, 8.0 |
| **Adaptive, limit 1,000** | 1,101, 1,078, 1,028 | 33, 35, 37 | 16,988, 14,063, 11,620 | 715, 676, 450 | 3.7, 3.7, 3.4 |
| Adaptive, limit 2,000 | 2,070, 2,019, 2,014 | 47, 49, 51 | 10,805, 9,019, 7,061 | 646, 527, 478 | 1.8, 1.8, 1.6 |
| Adaptive, limit 4,000 | 4,018, 3,983, 4,006 | 59, 64, 65 | 9,842, 7,629, 7,418 | 547, 1,138, 526 | 0.7, 0.4, 0.4 |

1,100 dependents, for 5 s, on JVMs that had just started:

| Policy | Acknowledgement p99 | VALID lookups, % | Longest stale | Stale-hit p99 | Wasted compute, % |
| --- | --- | --- | --- | --- | --- |
| No hold | 177, 183, 142 | 0.2, 0.2, 0.2 | 5,310, 5,243, 5,208 | 5,067, 5,071, 5,054 | 80, 82, 79 |
| Fixed 125 | 439, 268, 264 | 3.6, 5.8, 9.3 | 5,514, 4,410, 2,780 | 5,091, 3,488, 1,707 | 67, 57, 47 |
| Fixed 1,000 | 1,053, 1,001, 998 | 75, 88, 90 | 1,286, 1,108, 1,141 | 785, 327, 345 | 1.7, 0, 0 |
| Adaptive, limit 250 | 529, 353, 331 | 16, 53, 55 | 4,911, 1,403, 1,063 | 3,578, 905, 544 | 49, 10, 4.6 |
| Adaptive, limit 500 | 511, 502, 515 | 73, 71, 73 | 722, 735, 663 | 346, 338, 318 | 3.0, 9.1, 4.5 |
| **Adaptive, limit 1,000** | 1,000, 714, 870 | 70, 70, 68 | 955, 929, 1,022 | 730, 356, 413 | 6.7, 7.9, 8.2 |
| Adaptive, limit 2,000 | 885, 825, 648 | 77, 76, 75 | 1,074, 917, 831 | 376, 374, 272 | 0.7, 1.5, 6.8 |
| Adaptive, limit 4,000 | 742, 827, 547 | 73, 76, 76 | 923, 918, 695 | 395, 343, 268 | 1.3, 0.5, 0.8 |

The default stays adaptive with a limit of 1 s, the largest limit near the acknowledgement target of 1,100 ms.

- Without a hold, or with one shorter than a chain's repair, almost nothing is VALID and a third or more of the compute is wasted.
- A limit of 2 s brings the longest stale time to about the target of 10 s, at twice the acknowledgement delay. No policy met both targets.
- A limit of 250 ms does not give short acknowledgements: the deepest dependents then miss their window, and the hold grows past the limit.
- A fixed 1 s is as good as the default on the large fan-out. On the small one it gives more VALID lookups, because it holds longer than the
  repairs need. It cannot grow for a chain that takes more than 1 s.

## Bugs

- A 30 ms gap between two steps of a chain ended the hold, and a 2 s chain was never VALID
  ([scenario-tests.md](scenario-tests.md)).
- A reader saw an intermediate value of a coalesced revision ([staleness-detection.md](staleness-detection.md)).
- Held writes could form an entry too large to replicate ([review.md](review.md)).

## A single hold rule

The holds of hot keys and of starved closures take about 650 lines. The candidate replaced both: all keys with running repairs are published at
one interval, which doubles after an interval with a superseded repair, up to 8 s, and otherwise halves. `experiments/coalescing/single-rule.patch`
applies to 4c7e89f6. These figures are from `simulation/bench --scale 0.05`, which is deterministic.

| | Present rules | Single rule |
| --- | --- | --- |
| `fulwood-small.json`, churn: acknowledgement p99 | 1.0 s | 15.9 s |
| Longest stale time | 13.9 s | 19.0 s |
| VALID lookups of the dependents | 62% | 97% |
| The storm beside the churn, over its floor | 2.45 | 1.08 |
| `starved-totals.json`: storms over their floor | 1.18, 1.02 | 1.62, 1.45 |
| Write p99 | 1.6 ms | 16.0 s |
| `StarvationTest` and `CoalescingTest`, with a limit of 16 s | All pass | 48 of 70 cases fail |

**The present rules stay.** Under a backlog some repair is superseded in every interval, so the interval always reaches its limit, and one starved
fact then holds every contended key. The single rule frees slots only by refusing to publish. It also cannot hold a key that has not changed yet, which a closure with many
keys needs. Counting superseded waits as well as superseded runs changed no figure by more than 3%.

A change of the index exposed an accident: the deepest fact of a chain had been protected first, because it was found first. With another order, a chain of 2 s
committed every 8 s instead of every 5 s. The deepest of the first 64 candidates is now chosen.
