# A benchmark in virtual time

## Problem

Real runs of one commit differed by a factor of two on a quiet host (`mesh`: 1.4 to 2.9 times the floor), and by more on a
contended one. So the gain of a single scheduling change could not be measured. Profiles also showed that the cost lay in
the number of hops, messages and log entries, which nothing counted.

## Design

| Choice | Alternative | Reason |
| --- | --- | --- |
| The random simulation's nodes, network and Raft, behind one `TimingModel` | A separate cluster with a log of fixed latency (not built) | There is no second `Environment` or consensus model to keep in step with the interfaces. |
| Write the real benchmark's sample files, and run its analysis | Figures computed during the run (not built) | Recovery, floor and stale hits have one definition. |
| Fixed costs for each task, message and byte | Charge each task its measured CPU time (not built) | Measured times bring the noise back. With no cost at all, a design without batching would look free. |
| `--scale` removes worker processes first | Fewer slots in each worker (not built) | A worker keeps its batch sizes. |

## Release 0.3.0, modelled and real

These are seed 1 of each shape at full size, with the default model. The real figures were measured earlier on 32 cores,
on a quiet host unless marked *contended*. "Slow" is the model at scale 0.25 with `--round-trip-us 1000 --sync-us 4000
--wake-up-us 300 --task-ns 10000 --message-ns 40000 --byte-ns 150`. The modelled worker imitated 0.3.0's SDK.

| Workload | Recovery over floor: model | Slow | Real | Stale-hit p99, ms: model | Slow | Real |
| --- | --- | --- | --- | --- | --- | --- |
| `fulwood-small`, first three storms | 1.09-1.10 | | 1.14-1.17 | 26-31 | | 47-114 |
| `deep`, small change | 4.8-5.2 | 7.1-8.2 | 8-16 | | | |
| `deep`, storm | 1.33-1.36 | 1.51-1.53 | 3.2-4.2 | 128 | 385 | 1,370-1,530 |
| `mesh` | 1.12-1.16 | 1.16-1.17 | 1.4-2.9 | 27 | 69 | 580-710 |
| `feed` | 6.9 | 6.1 | 10-12 | 20 | 50 | 340-420 |
| `stream`, small change | 3.5-3.8 | | 650-1,500 *contended* | | | |
| `stream`, storm | 1.25-1.26 | | 11-26 *contended* | 19 | | |
| `dynamic` | 1.09-1.10 | | 2.9-6.8 *contended* | 22 | | |
| `wide`, storm | 1.04-1.06 | | 3.2-3.6 *contended* | 39 | | |
| `burst` | 1.10 | | | 24 | | |

In `fulwood-small`, the model has 27% of the lookups on dependents not VALID in the third storm and 49% in the churn; real
runs had about 25% and 55%. Its longest stale time in the churn is 8.2 s, against a real 8.9 s.

| Per commit, whole run | Worker messages | Peer messages | Peer bytes | Barriers | Log entries | Wake-ups |
| --- | --- | --- | --- | --- | --- | --- |
| `fulwood-small` | 0.32 | 1.4 | 91 | 0.26 | 0.032 | 2.9 |
| `fulwood-small`, third storm alone | 0.12 | 0.51 | 26 | 0.10 | 0.008 | 1.1 |
| `deep` | 1.1 | 11.5 | 791 | 1.4 | 0.15 | 14 |
| `wide` | 0.18 | 0.95 | 61 | 0.21 | 0.028 | 2.1 |
| `mesh` | 1.1 | 12 | 576 | 1.5 | 0.18 | 15 |
| `dynamic` | 1.1 | 5.1 | 249 | 0.72 | 0.080 | 7.2 |
| `burst` | 0.78 | 9.1 | 369 | 1.3 | 0.16 | 12 |
| `feed` | 0.31 | 2.7 | 169 | 0.29 | 0.061 | 3.6 |
| `stream` | 0.84 | 6.1 | 550 | 0.53 | 0.071 | 6.6 |

## What the model is good for

- **Policy.** It reproduces the figures that scheduling determines: the shares of stale answers, the longest stale time, and
  a storm that is starved beside churn.
- **Relative cost.** `deep` needs 13 to 22 times the wake-ups, log entries and peer messages per commit of the tuned storm.
  Its real server CPU time per commit was 17 times as much: 1 ms against 60 µs.
- **Not absolute times where CPU is short.** It has unlimited cores, and shows none of the collapses. 0.3.0 meets the
  storm limits of most shapes in the model, and missed all in reality. Making every cost 4 to 10 times higher closes
  little of that gap. A design must therefore be judged by its counts as well, and confirmed on real processes.

## Failures

- The first version ignored a deferrable response's deadline if an earlier response had set a later one, so leases waited
  for the timer of the outcomes. That gave `deep` 1.65-1.68 times the floor and a stale-hit p99 of 379 ms. The bug made the
  model look closer to reality than it is.
- The aim was a full-size shape in well under a minute. On a heavily shared machine, a shape took 90 to 300 s of CPU time,
  and `fulwood-small` 560 s. At scale 0.1 a shape took 25 to 55 s. The profile of `deep` was flat, with no method above 5%.
