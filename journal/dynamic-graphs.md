# Dynamic, wide and deep graphs

## Problem

Only the `fulwood` graph had been tuned. In `dynamic-routing`, slots slept for a third of a storm that changes dependencies, because
each read blocked one. In `wide-fan-in`, 23 of 101 runs of the slowest function in one storm were superseded, and each ran to its end
before the next could start.

## Method

All runs are on 32 vCPUs of AMD EPYC that ran nothing else, on a shared host. Slashes separate runs, old and new ran alternately, and
every run converged with no violation. Times are in ms unless stated. Temporary code, which was not kept, printed each storm's attempts,
sleeping slots and busy vCPUs, and the bound below. Three variants of the workloads isolate one effect each:

| Variant | Change |
| --- | --- |
| Few slots | `deep-chain.json` with `workers_per_process` 4, which is 16 slots; only the load |
| Repeated routing | `dynamic-routing.json` with a storm on `routing_rule/0` at 3, 5 and 7 s, and no other event |
| Repeated chain | `deep-chain.json` with a storm on `plant/0` at 3, 4.5, 6 and 7.5 s, and no other event |

| Baseline, 0.2.0, one run | Recovery | Floor | Stale-hit p99 |
| --- | --- | --- | --- |
| `dynamic-routing`: rule; fuel; fuel with a partition; rule with a wiped node | 915; 1,044; 2,151; 837 | 393; 1,369; 1,349; 303 | 140; 111; 1,114; 87 |
| `wide-fan-in`: market; mandates; market with a paused node | 4,984; 3,911; 4,971 | 4,561; 785; 4,560 | 4,837; 3,811; 4,321 |
| `deep-chain`: one plant; three | 638; 958 | 287; 858 | 436; 400 |
| `wide-pool`, first two storms | 1,391; 1,147 | 178 | 566; 279 |
| `machine-faults`, first two storms, which share the slots with churn | 568; 659 | 285; 287 | 196; 215 |
| `smoke` | 449; 460 | 365; 364 | 56; 42 |

## The floor is not the bound

`floor_ms` includes the longest chain. It is too high where early cutoff skips functions, and too low where background writes supersede
slow ones. In `wide-fan-in` a price changes every 500 ms, and a `firm_risk` fact commits only if no write reaches it during its chain.

The bound with unlimited slots and no overhead: start with each fact's longest chain from the storm's write. For each later write, in
order, that is acknowledged before the fact is done and is in its closure, the fact is done no earlier than that acknowledgement plus
its longest chain from that write.

| `wide-fan-in` | Floor | Bound | With 10 ms of overhead after each write | With 20 ms |
| --- | --- | --- | --- | --- |
| Market | 4,561 | 4,780 | 4,790 | 4,800 |
| Mandates | 785 | 1,753 | 1,763 | 2,593 |

So "five times the floor" was 2.2 times the bound. The step at 20 ms is a fact that misses its window between two writes.

## Reads that block a slot

| Option | Result |
| --- | --- |
| Give the slot to another thread during a read | Not built. More functions than `slots` would be in progress, and one that holds a lock or a connection across a read could deadlock with its successor. |
| **Abort the function, and run it again with the response** | Chosen. Functions already had to tolerate that for a parked read. It needs no protocol change, and the reads travel with the batches of results. |
| Also delay the responses to such reads by 1 ms, so that they share messages | No gain. Repeated routing, first storm: 1,177 / 687 / 882 against 785 / 697 / 662; third: 969 / 600 / 577 against 580 / 486 / 540. |

The threshold of 0.5 ms and the limit of eight reruns were not varied.

| | Blocking | Rerun |
| --- | --- | --- |
| Few slots, load without hints, s (with hints: 5.1, one run) | 28.1 / 21.1 / 22.7 | 5.3 / 4.5 / 5.5 |
| `dynamic-routing`, load, s | 14.4 / 11.7 / 15.2 | 9.0 / 8.8 / 8.1 |
| `dynamic-routing`, first storm (floor 393) | 1,266 / 792 / 906 | 653 / 849 / 849 |
| Its stale-hit p99 | 245 / 133 / 229 | **255 / 390 / 343** |
| Repeated routing, one run: the three storms | 1,440, 905, 682 | 793, 584, 460 |
| Their stale-hit p99 | 182, 92, 58 | 292, 108, 69 |

The first storm's gain is within the noise, and **its stale-hit p99 is worse**. It meets cold JVMs and keeps 27 of the 32 vCPUs busy,
against 24 or 25 with blocked slots. That is the probable cause; no run traced a slow lookup. In the third storm the slots sleep for
94 to 99% of the time while routes are repaired, instead of 52 to 58%.

With 200 slots, a blocking load of `deep-chain` without hints took only 5.9 s, against 4.2 with them. The factor depends on the slots.

Blocking had bounded the outstanding responses by the slot count. Their mean size now counts toward the prefetch limit, but a mean does not
bound the first burst. With 32 slots and 6,000 facts that each read 1 MiB, 574 reads were outstanding, and the server ended the stream once.
All facts committed after the reconnection. Counting the bytes in the leader's limit for a worker was not built: one lease that reads 16 MiB
would stop that shard's grants to the worker.

## Superseded runs

The leader now ends the lease of a slow function as soon as an input changes, so the next run starts at the beginning of a window.

| `wide-fan-in` | Before | Any number of superseded runs | **One for each task** |
| --- | --- | --- | --- |
| Mandates | 3,920 / 3,912 / 3,917 | 2,615 / 2,599 / 2,605 | 2,600 / 2,613 / 2,603 |
| Its stale-hit p99 | 3,822 / 3,813 / 3,820 | 1,816 / 1,799 / 1,805 | 1,801 / 1,815 / 1,805 |
| Market | 5,548 / 5,320 / 4,943 | 4,943 / 4,887 / 5,265 | 4,943 / 5,204 / 5,345 |

The last column is from a later series, with reruns too. One sleep of over 4 s decides the market storm. All runs have seed 1, and the
gain moves in steps of whole windows, so another seed may gain more or nothing.

The second column's design was wrong. A superseded run keeps its slot but no longer counts against the capacity, so three facts of a 10 s
function filled eight slots, and an unrelated lookup waited 8.1 s instead of 92 ms. With one such run for each task they use six slots,
and it waits 59 ms. Slow facts on half of the slots can still fill all of them.

## Deep chains: nothing helped

A level of `deep-chain` is 24 ms of work and took 27 to 42 ms, so the guess was that the pacing of log entries and grants adds up over
twelve levels. But a storm keeps 21 to 26 vCPUs busy, and less batching costs about what it saves. The servers' profile is flat.
The larger effect is compilation: the same storm takes 2.0 to 2.5 times its floor the first time, and 1.3 to 1.5 times from the third on.

| Repeated chain | First storm | Fourth storm | Its stale-hit p99 | Server CPU, s |
| --- | --- | --- | --- | --- |
| Unchanged, one run | 601 | 399 | 192 | 76 |
| 1. Append an entry with a watched fact at once | 592 | 354 | 270 | 92 |
| 2. Grant a woken task without waiting for the tick | 670 | 415 | 224 | 90 |
| 2, and 1 only if no entry is in flight | 554 | 347 | 224 | 96 |
| 1 and 2, and no backlog delays while a worker has capacity | 740 | 439 | 348 | 111 |
| Unchanged, three runs | 717 / 671 / 570 | 439 / 382 / 392 | 243 / 217 / 218 | 87 / 83 / 77 |
| 1 only if no entry is in flight, and only in large lanes | 837 / 590 / 626 | 422 / 408 / 324 | 259 / 234 / 174 | 88 / 78 / 79 |
| Awaited watches, grants and entries overtake the shard loop's queue | 800 / 580 / 592 | 420 / 386 / 381 | 246 / 184 / 204 | 88 / 78 / 80 |

## Cost elsewhere

`fulwood-small.json --duration 35`, without and with both changes. The host wait was 13 to 41 s without and 4 to 13 s with them, so the
differences are no gain.

| | Without | With |
| --- | --- | --- |
| Recovery, nine storms | 3,296 to 3,499 | 3,281 to 3,372 |
| Stale-hit p99, nine storms | 55 to 346 | 47 to 160 |
| Server CPU, s | 322 / 309 / 301 | 299 / 299 / 288 |
