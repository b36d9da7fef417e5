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

Not built: writing from the caller's thread. It would save one of a lookup's two switches, but gRPC and the SDK's state belong to the I/O thread, and callbacks would run under the caller's locks.

## One hot tag

`experiments/fleet/hot-tag.json` has 100,000 facts in one shard, 400 slots and ten subscribers. The target is 1.3 times the floor of 0.95 s plus 100 ms, or 1.40 times. Three alternating runs on 26 cores, with the same clients:

| Storm over its floor | 0.5.0 | Now |
| --- | --- | --- |
| First, cold | 2.92, 2.46, 2.08 | 2.67, 2.42, 2.41 |
| Second | 3.89, 2.17, 2.12 | 1.84, 1.42, 1.46 |
| Third | 4.19, 1.83, 1.84 | 1.43, 1.29, 1.34 |

## Remaining

1. The targets are missed by far on one machine, where the fleet takes two thirds of the CPU time. Only separate machines can show what the servers alone do.
2. Give homes to loops instead of shards, once shards are small.
3. A client still connects to every node, and ignores zones.
4. The first storm of a hot tag, and a run with 1,000 workers and 2,000 clients.
