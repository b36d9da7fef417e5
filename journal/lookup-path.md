# The lookup path

## Problem

PostgreSQL was faster on two rows: 3.32 against 2.76 million lookups a second, and a p99 of 1.0 against 9.1 ms at 60,000
lookups a second in a storm.

## Method

Latency runs use half of the `compare.json` graph, with three storms of 300,000 facts, 5 s apart. Temporary probes wrote
`System.nanoTime` and the lookup's id to shared memory at each stage, and `/proc/PID/task/*/schedstat` gave each thread's
run-queue delay. Stage figures cover the second and third storm. The machine had 32 vCPUs and ran nothing else, but its host was
shared, so each run has the time for which its vCPUs waited for the host. Each figure is a single run unless several are listed.

## Where the latency was

Before any change, with a host wait of 4 s. The whole lookup had a p50 of 2.6 and 2.1 ms, and a p99 of 13.5 and 7.5 ms.

| Stage, µs | p50 | p90 | p99 |
| --- | --- | --- | --- |
| The generator is late | 56 | 156 | 1,096 |
| Pacing in the SDK, for the oldest key of a message | 1,246 | 1,899 | 2,593 |
| Client to the node's I/O thread | 164 | 591 | 2,650 |
| Barrier | 366 | 1,014 | 2,429 |
| Node loop to I/O thread | 66 | 350 | 2,452 |
| Reading about 80 keys | 199 | 328 | 859 |
| Node to client | 287 | 683 | 2,264 |
| *A key that is not VALID, instead of the last row:* to the node loop | 219 | 697 | 1,948 |
| To the leader's node | 162 | 512 | 3,082 |
| The leader's barrier, and its shard loop's queue | 725 | 2,213 | 6,682 |
| Waiting for a pending commit | 11 | 20 | 95 |
| Reply to the first node | 262 | 944 | 3,820 |
| Node to client | 362 | 1,378 | 5,006 |

- 6% of a storm's lookups are STALE, so the p99 is the p83 of the forwarded path, which had about 17 thread hand-offs.
- Every hand-off has a p99 of 2 to 3 ms, whatever its work. About 21 cores were running, and threads spent another 11 cores' worth
  of time in run queues. The largest consumer is the benchmark's own sleeping worker slots: 6.6 cores and 129,000 wake-ups a
  second, against 3.2 cores for all shard loops.
- The p99 falls from storm to storm (54, 13, 7 ms) as the JVMs compile the code.
- The load generator paused for 2.5 to 11 ms in each collection, about ten times a run, which reaches only the p99.9.

## Latency: what was tried

One switch at a time, before the changes to the forwarded path:

| Change | Host wait, s | p50, ms | p99, ms | Server CPU, s | Decision |
| --- | --- | --- | --- | --- | --- |
| None | 4 | 2.6, 2.1 | 13.5, 7.5 | 160 | |
| No pacing of a busy client on a fast network | 3 | 2.0, 1.6 | 21.5, 9.7 | 166 | Reverted: the p99 matters more |
| 16 client I/O threads instead of 4 | 25 | 2.7, 2.2 | 16.7, 10.4 | 162 | 8 in the end |
| A scheduler slice of 100 µs for the threads on the path (`sched_setattr`) | 5 | 2.7, 2.2 | 17.3, 10.4 | 161 | Dropped |
| All three | 2 | 1.4, 1.1 | 19.5, 8.5 | 175 | |

None moved the p99, so the forwarded path was redesigned:

1. **Forward before the barrier.** The leader runs its own barrier after the request arrives, so the first one is needless for a
   key that is already stale. A request of up to 64 keys is read twice: the first read only routes. Keeping the first read's
   answers would need a check of the evidence changes since, so large requests are read once, after the barrier.
2. **Use the barrier lane.** Forwarded lookups and their replies left the node loop for a peer I/O thread, and came back to it.
3. **Overtake the shard loop's queue**, where confirmed tasks waited 1.1 to 3.5 ms at p90. A lookup still waits for the running task.

These runs have 12 shards instead of 6, 16 I/O threads and the new record format:

| Configuration | Host wait, s | p50, ms | p99, ms | Forwarded path p50 / p90, ms | Recovery, ms |
| --- | --- | --- | --- | --- | --- |
| With pacing, and without the three changes | 12 | 4.8, 3.2 | 25, 20 | 5.2 / 14.1, after a barrier of 1.2 / 4.8 | 3,368, 3,294 |
| The defaults | 1 | 2.9, 2.4 | 56, 27 | 5.2 / 17.7 | 3,318, 3,283 |
| The same, with one carrier thread for each worker process instead of two | 2 | 1.7, 1.5 | 17, 15 | 2.6 / 7.7 | 3,420, 3,339 |

**The target is still missed, and the p99 is worse than at the start.** The three changes shortened their own stages (the way to the
leader from 186 to 88 µs at p50, the shard queue from 2.1 to 1.6 ms at p90), but showed no gain in the p99, and were not timed one by
one. Run-queue delay grew to about 18 cores' worth. The node loops now wait for a core about as long as they run, and the barrier's p50 rose
from 0.4 to 0.8-1.2 ms. The additional shard and I/O threads are the likely cause, which no run has separated. The third row supports
it: fewer wake-ups in the workers alone halved the forwarded path. Without a storm, the p99 of a second is as low as 1.2 to 1.8 ms,
against 3.3 ms before.

With pacing again, 8 I/O threads and 9 shards, the p99 of the second and third storm was 36 and 18 ms; with 6 shards 19 and 20; and with 9
shards and one carrier thread for each worker process 15 and 7. The benchmark keeps two carriers. [scheduling.md](scheduling.md) has the
choice of the defaults.

A series of eight runs was lost to host waits of 71 to 482 s, which raised every p99 to 32-531 ms. In it, platform threads for the
worker slots, ZGC for all clients, and `-XX:PerMethodTrapLimit=0` against deoptimization each looked worse than the defaults, but
that series decides nothing. The AOT cache was not tried: it needs a training run of a cluster in every build.

## Routing to leaders, and smaller steps

The same method, on the whole graph, with storms at 2, 7 and 12 s. Runs alternated; those with a host wait above 35 s are omitted.

| Design | Lookup p99 of the second and third storm, ms | Stale-hit p99 of the third, ms | Server CPU, s | Decision |
| --- | --- | --- | --- | --- |
| Before | 12.8, 5.7; 16.4, 6.5 | 53, 53 | 169, 169 | |
| The SDK sends each key to its shard's leader, so a stale key crosses no network twice | 7.6, 7.3; 7.2, 8.2 | 64, 77 | 179, 180 | Rejected: three times the messages, and no gain once warm |
| Steps on the shard loop a quarter as long, and no pacing below a round trip of 7.5 ms | 48.7, 5.8; 13.0, 6.2; 19.9, 10.0 | 44, 47, 61 | 171, 172, 167 | |
| The shorter steps alone | 16.5, 7.4 | 53 | 170 | Kept; the gain is within the noise |
| Platform threads for the benchmark's slots | Lost to host waits of 122 and 137 s | | | The slots took 4.7 cores instead of 6.1, and waited twice as long for one |

The routing is one line in `LookupPipeline.computeRoutes`: prefer `shard.getLeader()` to the replicas. In a warm storm on a quiet host,
about 22 of 32 cores run: the slots' sleeps 7, shard loops 3.5, client I/O 2.8, node loops 1.7, the workers' I/O 1.6, and Raft 2.4. A
thread that sleeps costs about 45 µs to wake here. PostgreSQL answers a lookup with two hand-offs and no quorum, while a VALID lookup takes
eight and a STALE one up to fourteen, so a p99 of 2 ms is out of this design's reach on a machine that also runs the workers.

## Peak rate

The report's format prescribes single-key SDK calls, so the generator does not use `lookupAll`.

- **Too few threads.** Twelve clients and twelve I/O threads cannot fill 32 cores. The same 24,576 outstanding lookups are now spread
  over 32 clients. PostgreSQL has 64 connections.
- **Cache misses, not encoding.** Reading local copies was 75% of the I/O threads' time, and Protocol Buffers about 12%; on the client,
  messages were about 20%. A columnar wire format was therefore not built.
- **The prefetches did nothing.** The profile showed the misses in the later read. C2 removes a load whose result is unused, even
  `getAcquire`: 2.3 ns for a random load in 512 MB, against 20 ns once the result is compared. `CurrentCopyReader` adds a stage for
  the evidence versions of 64 keys, where there was one for a single key.
- **The tables had no huge pages.** With `glibc.malloc.hugetlb=1` alone, `smaps_rollup` showed 6 to 10 MB of a node's 590 MB of
  anonymous memory in huge pages. The earlier test had allocated 1 GB in one piece, which gets a mapping of its own, while the tables'
  pieces come from thread arenas. With `malloc.options` it is 559 to 584 of 642 to 665 MB. ZGC's heap still has none, because it is shared memory.

| Tunables besides `hugetlb=1`, in a test program | Anonymous memory, MB | In huge pages, MB |
| --- | --- | --- |
| None | 233 | 18 |
| `mmap_threshold` of 1 MiB | 233 | 84 |
| `top_pad` of 64 MiB | 377 | 354 |
| `arena_max=1`, which puts all threads on one lock | 233 | 215 |
| `top_pad` of 64 MiB, `mmap_threshold` of 32 MiB, `arena_max=8` (chosen) | 279 | 264 |

On the whole `compare.json` graph for 6 s, adding one change at a time. These runs ended before the history check.

| Change | Host wait, s | Lookups/s | Per server CPU second |
| --- | --- | --- | --- |
| The new record format, with working record prefetches | 31 | 2,711,000 | 424,000 |
| 16 I/O threads and 32 clients | 23 | 5,594,000 | 408,000 |
| Evidence versions prefetched for 64 keys | 12 | 6,427,000 | 434,000 |
| Huge pages | 8 | 6,803,000 | 466,000 |

The host wait fell from run to run, so the last two gains are upper bounds. The target of 500,000 per CPU second is missed. In a profile
on a busy machine, loads of table slots are still 22% of the I/O threads' time, mostly for evidence versions.

## Gaps in VALID lookups

The report's gap used to end with any answer, and now ends only with a VALID one. Each node in turn, 1 s into a storm:

| Fault | Gap, ms |
| --- | --- |
| Paused for 2 s | 29, 30, 16 |
| Killed, and restarted after 1 s | 218, 38, 32 |

The 218 ms came 4 s after the kill, while the restarted node was rejoining. [failover.md](failover.md#lookups-at-a-restarted-node) has
the cause and the fix.

## Fewer threads

These runs follow [overload.md](overload.md), which moved forwarding from the node loop to the connection loops. The graph is that of `fulwood-small.json`,
with storms at 5, 9.5 and 14 s of an 18 s run, on 32 vCPUs. Each row is one run, with the repair engine of 0.3.0. Server CPU covers the 18 s.

| Design | Host wait, s | Server CPU, s | Lookup p50, ms | p99 of each storm, ms | Stale-hit p99 of the third, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 4 | 185 | 2.1 | 29, 21, 10 | 96 |
| Forwarding on the connection loops, with the new SDK | 11 | 192 | 1.6 | 41, 15, 6.4 | 60 |
| 2 connection loops instead of 8 | 28 | 179 | 1.6 | 81, 17, 9.4 | 62 |
| 2 connection loops, and barrier rounds at least 500 µs apart | 1 | 173 | 1.8 | 96, 9.1, 4.9 | 53 |
| 2 connection loops, and 3 shard threads instead of 9 | 1 | 153 | 1.1 | 9.8, 20, 4.1 | 132 |
| All client connections on the node loop, so a VALID lookup has no hand-off | 1 | 152 | 2.1 | 56, 16, 9.8 | 56 |

**No design reached 5 ms in the first storm and 2 ms later, none halved the CPU time, and the last four were not adopted.**

- Without any hand-off the servers saved 21% of their CPU time, and the p99 did not fall. The wrong guess was that hand-offs cause the tail.
  Each node loop was then 86% busy at 60,000 lookups a second, so barriers would wait behind clients.
- Fewer connection loops lower the peak rate, which needs about one loop for each 450,000 lookups a second.
- Three shard threads doubled the time of the initial load, from 11 to 20 s. Threads are assigned in turn, which probably put a node's three leaders on one.

In the second row's storms, the three nodes' shard loops used 3.1 cores, connection loops 2.4, node loops 1.7, peer I/O 1.1, the Raft logs 1.2 and the compiler 0.5.
The connection loops, which also serve the workers, were scheduled 24,000 times a second, for 100 µs each time.

## Where the tail is

With the new repair engine, temporary probes counted slow lookups and tasks inside the nodes. The nodes had 2 connection loops and 3 shard threads, with one leader on each.
A second has 60,000 lookups.

| JVM options | Host wait, s | Period | VALID lookups over 5 ms, per second | Others over 5 ms, per second | Storm's p99 at the client, ms |
| --- | --- | --- | --- | --- | --- |
| A heap of 3 GiB, touched at the start | 32 | First storm, first second | 41,261 | 3,798 | 319 |
| | | Third storm, first second | 71 | 99 | 4.9 |
| No uncommon traps | 1 | First storm, first second | 12,043 | 2,048 | 71 |
| | | First storm, next 3 s | 150 | 3 | |
| | | Third storm, first second | 5,276 | 683 | 25 |
| | | Third storm, next 3 s | 0 | 8 | |

The tail is the first second of a storm. In the quiet run, the shard loops then ran over 120 tasks of 3 to 23 ms, and a lookup overtakes queued tasks but not the running one.
VALID lookups use no shard loop and were slow too, which suggests a shortage of cores while all workers start. No probe confirmed that.

Both options were attempts to make a node warm before its first storm. The first removes the page faults of a growing heap, and the second removes
deoptimization. Neither closed the gap to the third storm, so **a node still takes traffic cold**. Lookups of absent keys at the start were not built: they
would compile neither the STALE path nor the repairs.
