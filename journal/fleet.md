# Many small workers and clients

## Problem

With 400 workers of one slot and 200 clients, almost no message holds a batch. `experiments/event-loops/measure.py` profiled a twentieth
of that fleet (`small-fleet.json`) on release 0.5.0, on 4 cores of a shared machine. A lookup cost 137 µs and two context switches on the
client's I/O thread, a third of that in the selector. On the servers' I/O threads, reading the headers of probes and polls took 9%.

## Worker affinity

Each small worker has a home shard. Other shards start with all workers, yield those that are busy elsewhere, and keep probing a few.
An earlier attempt started from the home workers and probed every other one, and saved 13% of the messages. A small worker now also prefetches 36 ms of work.
The two changes were measured together, in virtual time, with 200 workers of one slot and a storm of 150,000 facts.

| Layout | Worker messages for each commit | Storm over its floor |
| --- | --- | --- |
| 3 nodes, 9 shards | 1.08 to 0.60 | 1.10 to 1.10 |
| The same, with four tags | 1.01 to 0.57 | 1.10 to 1.08 |
| 9 nodes, 27 shards | 1.81 to 0.85 | 1.09 to 1.08 |

In one run on real processes, with 8 workers and 70% of the facts in one shard, a storm took 5.8 s instead of 5.3 s.

## The Java SDK

Responses now postpone the progress timer and replace most health probes. A deadline gets its timer only after a second. Workers poll
the topology once a second. The gains were not measured one by one. In one run each, the workers' CPU time fell from 0.36 to 0.27
cores, and the clients' from 0.51 to 0.46. Only the old run had a profiler attached, so this shows no more than a direction.

One I/O thread for all clients of a process was rejected: it would help only the benchmark, whose clients stand for separate services.

## The whole fleet on one machine

`fulwood-fleet.json`, three alternating runs on a quiet machine with 32 vCPUs. Every variant saturates it, so the latencies are those of queues. The host took CPU time from the first pair.

| | 0.5.0 | With affinity, the SDK's timers and the first loops |
| --- | --- | --- |
| Lookup p50, ms | 409, 218, 176 | 136, 67, 61 |
| Lookup p99, ms | 2,088, 1,788, 887 | 3,641, 652, 616 |
| Third storm over its floor | 2.67, 2.13, 2.25 | 2.17, 2.19, 2.17 |

A profile of `small-fleet.json` on a busy machine shows where the time goes. A context switch costs about 20 µs in these virtual machines, and each thread finds its caches cold.

| Thread | For each | CPU time | Switches | In the kernel |
| --- | --- | --- | --- | --- |
| A client's I/O thread | lookup | 160 µs | 2.3 | 48% |
| A worker's I/O thread | commit | 75 µs | 0.8 | 37% |
| The benchmark's sleeping slots | commit | 75 µs | 2.2 | 71% |

At 60,000 lookups and 100,000 commits a second, that is 25 cores before the servers have any.

| Change | Its own gain |
| --- | --- |
| The benchmark runs a single slot on a platform thread, as the SDK does by default. | The slots: 0.31 to 0.15 cores for 20 workers. This is no gain of the product. |
| A flush of results also ticks, and the timer waits up to 50 ms. | The workers' I/O threads: 0.29 to 0.25 cores, and 3,230 to 2,430 switches a second. |
| A small worker prefetches 72 ms. | 3.7 to 4.9 results in a message, and 2,430 to 1,990 switches a second. The CPU time and the storms did not change measurably. |

Those are single runs on the busy machine. Twice the prefetch did not double the batches, probably because of urgent results and the probes of foreign shards.

A congested client sent as many messages as an idle one, and woke every 2 ms. Its hold now follows the queueing delay, and its timer waits until the node counts as silent.
Both were timed together, on the quiet machine and the Raft core, with `--duration 26`. The host took CPU time from all runs but the last.

| | Before | After |
| --- | --- | --- |
| Lookup p50, ms | 247, 69, 74 | 86, 45, 42 |
| Lookup p99, ms | 2,001, 1,383, 1,903 | 1,091, 671, 565 |
| CPU time of the clients, s | 252, 271, 267 | 212, 235, 235 |
| Second storm over its floor | 2.39, 2.42, 2.32 | 2.62, 2.36, 2.01 |

A later change, below, sends from the caller's thread.

## One hot tag

`experiments/fleet/hot-tag.json` has 100,000 facts in one shard, 400 slots and ten subscribers. The target is 1.3 times the floor of 0.95 s plus 100 ms, or 1.40 times. Three alternating runs on 26 cores, with the same clients:

| Storm over its floor | 0.5.0 | Now |
| --- | --- | --- |
| First, cold | 2.92, 2.46, 2.08 | 2.67, 2.42, 2.41 |
| Second | 3.89, 2.17, 2.12 | 1.84, 1.42, 1.46 |
| Third | 4.19, 1.83, 1.84 | 1.43, 1.29, 1.34 |

## Sending from the caller's thread

A single lookup woke the I/O thread twice, and each wake-up ran through gRPC and Netty with cold caches. Netty's selector also signals a running loop, and repeats each signal. Two changes were timed only together:

- `IoLoop` lets a caller borrow an idle loop. It runs only its own send and Netty's flush, and callbacks stay on the I/O thread. The keys of a burst still go through that thread, which batches them.
- `SelectorHandler` signals only a blocked selector. The node's loops use it too.

A borrower that sets a timer must wake the I/O thread after all. So a client with a lookup at least every 25 ms keeps its tick scheduled, and notices a silent node up to 20 ms later than before.

20 clients with 3,000 lookups a second and no writes, on 4 cores of a loaded machine, three alternating runs. The old build was 90 minutes older in other respects too, but not in its lookup pipeline.

| The load generator, for each lookup | Before | After |
| --- | --- | --- |
| Context switches | 2.8, 2.9, 2.8 | 2.0, 1.9, 2.1 |
| Write calls | 2.9, 2.9, 2.9 | 1.1, 1.1, 1.4 |
| CPU time, µs | 143, 157, 177 | 110, 153, 120 |
| Lookup p50, ms | 0.62, 0.83, 0.96 | 0.60, 1.12, **28** |

The last run's JVMs were still compiling at its end, so it probably lacked CPU time. That was not confirmed.

`fulwood-fleet.json` for 14 s with storms at 1 and 10 s, on 32 vCPUs, three alternating runs with the same benchmark. The host withheld 474, 115 and 41 s from the old runs, and 128, 25 and 99 s from the new ones.

| | Before | After |
| --- | --- | --- |
| Lookup p50, ms | 211, 80, 73 | 62, 56, 71 |
| Lookup p99, ms | 777, 616, 436 | 418, 312, 377 |
| Second storm over its floor | 3.99, 2.13, 1.96 | 2.14, 1.96, 2.17 |
| CPU time of the workers, s | 726, 618, 603 | 601, 588, 585 |
| CPU time of the clients, s | 139, 134, 134 | 134, 132, 131 |

**The machine is still saturated, and the storms are no shorter.** The thread counters of those runs show why a cheaper send is not enough:

- A congested client's I/O thread still switches about four times for each write. That is probably `Pipeline`'s tick of 2 ms and the hold timer, which both run while responses are late. These threads take 4 to 6 cores.
- The servers' `worker-io` threads take more CPU time than the shards, and write 20,000 to 40,000 times a second. Leaders that lack CPU time probably have no backlog, and then give single leases to all workers.

## Smaller changes

| Change | Result |
| --- | --- |
| A worker's flushes follow the [pacing rule](pacing.md), instead of being at least 2 ms apart. | `idle-chain.json` with 2,000 chains, three alternating runs on 3 cores of a loaded machine: the median time to the last notice was 156, 171 and 182 ms before, and 142, 168 and 130 ms after. The ranges overlap, so that is a direction only. |
| Above seven nodes, a worker probes each idle stream less often, about 10 in all each second. | At 30 nodes that is computed to be a fifth of the probes, and a failed route is noticed 2.4 s later. With 16 nodes, it [saved 60%](isolated-gains.md). |
| `withZone` | A preference in the order of the nodes. Python has none. |
| A worker keeps its turn until a batch is 50% or 75% of its leases, instead of 25% | 0.392 and 0.384 worker messages for each commit instead of 0.404, in virtual time with 160 workers. Not adopted. |

The modelled worker used to flush every 20 ms, as the SDK once did. The counts under "Worker affinity" include that.

## 1,000 workers and 2,000 clients

One run had a fifth of the fleet's facts and lookups, on one machine with 32 vCPUs, whose host withheld 205 s of CPU time. Nothing was refused and no answer was wrong, but the machine was saturated: the median lookup took 7.6 s, and
the storms 9 and 14 s. The workers used 572 s of CPU time, the clients 270, and the servers 255. That was before the SDK sent from the calling thread.

## A tick that follows the round trip

`experiments/fleet/congested-tick.patch` lets a client whose nodes are all congested tick four times in a round trip, instead of every 2 ms. `small-fleet.json` ran for 22 s, with storms at 1, 11 and 15 s,
on 3 saturated cores of a loaded machine, in three alternating runs. The thread counters cover the last two storms.

| | Before | With the patch |
| --- | --- | --- |
| Context switches of the clients' I/O threads, thousands a second | 3.4, 3.2, 2.6 | 2.0, 1.8, 1.3 |
| Their cores | 0.19, 0.17, 0.23 | 0.16, 0.16, 0.16 |
| Lookup p50, ms | 94, 128, 590 | 124, 130, 225 |
| Third storm, ms (floor 2,853) | 4,616, 4,832, 9,682 | 5,221, 5,099, 7,256 |

So the tick causes about 40% of those switches, but they are cheap ones: the patch saves about 1% of the cores, and no latency improved. **Not adopted**, because it also delays hedging. It has not run on the whole fleet.

## Remaining

1. Keep a worker's home while its leader is short of CPU time, and give homes to nodes instead of shards.
2. A client sends lookups to few nodes, but still connects to all, and so does a worker.
3. The first storm of a hot tag, and 1,000 workers and 2,000 clients on separate machines.
