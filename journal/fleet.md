# Many small workers and clients

## Problem

With 400 workers of one slot and 200 clients, almost no message holds a batch. `experiments/fleet/measure_cpu.py` profiled a twentieth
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

## Remaining

1. Time the whole fleet on a quiet machine, alternately with 0.5.0.
2. The worker's tick of 20 ms still limits its result batches.
3. Give homes to loops instead of shards, once shards are small.
4. A client still connects to every node, and ignores zones.
5. One hot tag with ten subscribers, the Python worker, and HTTP acknowledgements on another node.
