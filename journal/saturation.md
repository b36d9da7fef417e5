# Storms on a saturated machine

## Problem

`workloads/overloaded-fleet.json` runs nine nodes, 96 workers and 250 clients on 32 cores. On 0.6.0 its storms took 13 to 76 s against a floor of 0.95 s, and the aim was 10 s.

## Where the time went

One run had async-profiler on every node. A half-size copy on 16 cores had it on the clients too, with the thread counters of `experiments/event-loops/measure.py`, which now prints the time in run queues.

| 32 cores, in a storm | |
| --- | --- |
| User code; kernel; network interrupts; idle | 19; 5.3; 1.3; 6 cores |
| Context switches | 300,000 a second |
| Servers; workers; clients | 15; 6; 6 cores |
| The servers' samples | `client-io` 31%, `shard` 25%, `worker-io` 17%, compilers 8%, `node` 5%, `peer-io` 5%, `log` 4%, the collector 4% |

| The half-size copy | Cores running | Cores' worth of waiting in run queues | Switches a second | Wait for each |
| --- | --- | --- | --- | --- |
| The clients' I/O threads | 3.1 | 27.8 | 61,500 | 0.5 ms |
| `client-io` | 2.7 | 18.7 | 13,900 | 1.3 ms |
| `shard` | 1.8 | 16.4 | 5,300 | 3.1 ms |
| `node` | 0.4 | 5.2 | 1,200 | 4.3 ms |

**Repairs were bound by hops through waiting threads, and not by their own CPU time.** A core had seven runnable threads. The kernel serves the many light threads first, so the few that every repair passes through waited longest.
Every stage clocked itself: it sent again as soon as it had a reply. So each used whatever CPU time was left for smaller batches, and the run queues never emptied.

- A client ticked every 2 ms while two nodes owed it an answer. With five replicas on nine nodes, that was always.
- A client held lookups for up to 25 ms, but closed a batch after 5 ms, so a hold saved no request.
- Each commit had about one worker message in each direction, because leases went round robin to all workers. Home workers now come first, which is a change of the scheduler.

## Design

A message that waits in a batch saves CPU time. One that waits in a run queue does not. So both ends measure their queueing, and keep an interval that grows faster than it.

| Part | Signal | Reaction |
| --- | --- | --- |
| `Pipeline`'s tick | | It runs when a node is due for a probe or becomes unresponsive, so hedging is as early as before. Held lookups share one request. |
| `LookupPacer` | The probes' round trip above its minimum | Sends are 6 times the excess over 4 ms apart. The limits are 100 ms, a sixteenth of the timeout, and the time in which a message gets 64 keys. |
| `WakeupDelay`, `Pacing` | The mean time from a signal to the thread's wake-up: 0.04 to 0.12 ms in the storms of `fulwood-small.json`, and 0.3 to 5 ms here. It includes stolen time. | The *batch interval* is 25 times the excess over 0.3 ms, and at most 10 ms. Barrier rounds, writes to a peer, leases and results keep it. Notices keep twice that, and log entries add twice that. |
| `LoopBalancer`, `ConnectionPool` | The same | Their period grows from 10 to 250 ms. A preempted thread looked busy, so the pools grew when no core was free. |

A worker cannot see its node's queues, so `LeaseBatch.result_interval_micros` tells it the interval. Older workers ignore the field.

Callers that wait for each answer gain nothing from a delay. A hold that collects no lookup therefore turns the client's pacer off for 16 sends. A round with fewer than three waiters does not delay the next, and the signal fades
below 1,000 wake-ups a second.

## Each change's own gain

All runs are `overloaded-fleet.json --duration 31` on a quiet machine with 32 vCPUs, and none had a violation. The first storm meets cold code and 55,000 lookups a second, and the second 195,000.

**The batch interval with the longer periods,** switched off and on in one build, in three alternating runs. The host withheld 53 s from the first run, and at most 5 s from the others.

| | Off | On |
| --- | --- | --- |
| First storm, s | 10.8, 6.9, 8.0 | 9.9, 6.6, 7.1 |
| Second storm, s | 7.6, 6.4, 5.5 | 5.1, 4.4, 4.0 |
| Lookup p50, ms | 90, 69, 62 | 60, 45, 50 |
| Write p99, ms | 842, 522, 634 | 678, **1,089**, 572 |
| From a write to its last notice, p50, ms | 2,124, 1,347, 1,588 | 1,201, 722, 927 |
| Writes of the node threads, thousands a second | 39, 43, 48 | 13, 13, 13 |

The ranges of the first storm overlap, so that shows no gain. **Each row below is one run.** Rows compare only within a group, which shares a build and a machine.

| Design | Storms, s | Lookup p50, ms | Write p50, ms | CPU time of the clients, s |
| --- | --- | --- | --- | --- |
| *The servers of 0.6.0:* the new tick and shared requests | 9.0, 4.8 | 76 | 175 | 223 |
| And `LookupPacer`, with 164 s stolen | 14.8, 5.2 | 126 | 235 | 202 |
| And leases and results always 10 ms apart | 8.6, 4.2 | 83 | 107 | 170 |
| And 4 processors for each JVM, entries 10 and 40 ms apart, and rounds 5 ms apart | 6.0, 3.3 | 73 | 58 | 197 |
| The third row with 4 processors, and a client's factor of 20 | 6.5, 3.0 | 96 | 35 | 183 |
| *With prioritized node threads and home workers:* no batch interval | 7.5, 6.9 | 66 | 33 | 210 |
| Only the longer periods | 8.6, 6.8 | 80 | 39 | 217 |
| Only the interval, with a factor of 10 | 6.6, 4.3 | 38 | 23 | 212 |
| Both | 5.9, 3.9 | 43 | 21 | 221 |
| Both, with a factor of 25 | 4.1, 3.7 | 33 | 21 | 216 |
| *A later build:* as chosen | 5.7, 3.4 | 38 | 21 | 215 |
| An interval of up to 20 ms | 7.8, 4.7 | 51 | 26 | 210 |
| A client's factor of 12 above 2 ms | 5.2, 4.6 | 43 | 17 | 195 |
| The new SDKs and benchmark on the servers of 0.6.0 | 12.7, 4.8 | 107 | 178 | 172 |

- **The SDK is the largest part,** also on the old servers. 0.6.0 has no run of 31 s, but its stale facts never drained between these two storms.
- **`LookupPacer`'s own gain in the storms is not shown.** It halves the clients' CPU time in a storm (4.4 to 2.3 cores) and the messages of `client-io`, and can raise the lookup p50. In one pair of runs of
  `experiments/saturation/overloaded-quarter.json` on 8 cores, the whole SDK change raised that from 42 to 65 ms, and left the storms as they were. That copy does not reproduce the collapse: its storms take 5 and 3 s on 0.6.0.
- **The longer periods show no gain in the storms by themselves.** With the interval, they lowered the switches of `client-io` and `worker-io` from 47,000 to 31,000 a second.

## All changes together

The whole workload, with each build's own benchmark, in three alternating runs. The newer build (ed8d68f6) also has the new scheduler, input fetches, write path and failover. No run had a violation.

| | ef6abe49: 0.6.0 with later bug fixes | ed8d68f6 | Aim |
| --- | --- | --- | --- |
| Stolen CPU time, s | 790, 41, 3 | 252, 44, 0 | |
| First storm, s | 76, 71, 71 | **12.6, 11.4,** 4.8 | 10 |
| Second storm | 61, 56, 56 | **12.3,** 5.4, 4.4 | 10 |
| Third, with the root leader's kill | 47, 42, 42 | **14.2,** 8.4, 5.8 | 10 |
| Fourth | 17, 12, 12 | 4.4, 3.5, 3.7 | 10 |
| Lookup p50, ms | 3,432, 648, 419 | 156, 74, 45 | |
| Lookup p99, ms | 15,245, 5,333, 2,515 | 2,029, 1,371, 423 | |
| Write p99, s | 6.8, 15.7, 7.9 | 2.0, 1.4, 0.3 | 3.5 |
| Gap in writes, s | 2.2, 13.0, 6.1 | 1.3, 1.2, 0.4 | 1.7 |
| Restart, s | 33.9, 26.5, 25.7 | **17.5, 14.8, 14.2** | 14 |
| Commits, millions | 1.57, 1.63, 1.61 | 1.73, 1.73, 1.74 | |
| Elections | 4, 7, 7 | 7, 7, 7 | |

**The aim of 10 s holds on a quiet host, and not while the host takes CPU time.** The machine has no slack: the steady writes alone need about 18,000 commits a second.

The costs, with `--duration 26`, in three alternating runs of the same two builds:

| | ef6abe49 | ed8d68f6 |
| --- | --- | --- |
| `fulwood-small.json`: stolen CPU time, s | 38, 1, 108 | 34, 0, 0 |
| First storm; second, s | 3.58, 3.51, 3.48; 3.37, 3.34, 3.33 | 3.62, 3.53, 3.52; **3.58, 3.41, 3.39** |
| Lookup p50; p99, ms | 1.5, 1.3, 1.3; 11.2, 9.6, 8.8 | 1.6, 1.2, 1.2; 10.7, 7.1, 8.1 |
| Stale-hit p99 of the first storm; of the second, ms | 184, 149, 143; 83, 74, 91 | **327, 300, 376; 170, 125, 108** |
| `fulwood-fleet.json`: stolen CPU time, s | 259, 2, 2 | 28, 94, 1 |
| First storm; second, s | 8.1, 7.4, 7.2; 7.7, 5.5, 6.8 | 5.8, 6.0, 5.6; 5.0, 6.3, 4.6 |
| Lookup p50; p99, ms | 39, 18, 24; 330, 249, 221 | 13, 24, 7; 288, 243, 166 |

**The stale hits of `fulwood-small.json` are slower, and the cause was not isolated.** One run with only this entry's changes, the home workers, and the first changes to failover and leaderships had 149 and 66 ms.
So the later changes to the classes of repairs, the search or the read-ahead of inputs are the first candidates.
Three alternating runs then gave 163, 158 and 137 ms for the first storm at `6a08392b`, and 197, 175 and 199 ms at `15f63462`, which adds the read-ahead, the search and the home workers. The second storm had 86, 78 and 76 against 103, 112 and 99 ms.
So those explain a part, and the commits after them, which begin with the classes, the larger part.

The generated shapes `deep` and `stream` (seed 91377) ran once with both intervals off and once with them on. They were faster with them, but the host took 324 and 504 s against 57 and 110 s, so **those runs decide nothing.** Churn, idle chains and peak rates were not timed.

## Wrong guesses

- Stale facts were expected to make lookups much costlier. Only 2 to 3% of the lookups were stale, and their forwarding was a few percent of the servers' time.
- A longer hold in the client changes nothing while it applies only to a full window. Two sends are then always in flight, so the round trip must grow to twice the interval that the machine can afford.
- The barrier's round trip was the first candidate for the servers' signal. It stopped showing a lack of CPU time once the node thread had a higher priority, and that thread then spent 2.7 cores on more rounds.
- The first pacer counted its own hold as the delay of an overloaded queue. The three runs with 4 processors for each JVM refused 1 to 5% of the lookups, probably for that reason. A hold no longer counts, and no later run refused a lookup,
  but **those variants were not repeated.**
- Thread CPU time as the pools' load was not built. It leaves out stolen time, so a node on a slow host would keep its shards on one thread.

## What is left

The machine is still saturated, and about 70 cores' worth of threads still wait. Lookups take 10 of the 24 running cores, half in the clients and half in `client-io`, with about 25,000 requests a second at 8 keys each.
A request of up to 64 keys is still read twice, which was 4% of the servers' samples, and a forwarded result still has a response of its own. The benchmark's sleeping slots take 2.5 cores.
