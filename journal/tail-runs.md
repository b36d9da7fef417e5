# The tail on 24 servers, change by change

## Questions for separate machines

[The full-size run](time-breakdown.md) takes 36 minutes, which is too long to compare builds. `experiments/time-breakdown/full-traffic-small-data.json` keeps its 24 servers, its storms of 3 million facts,
its writes, workers and lookup rate, with a sixteenth of the data and no faults. One machine cannot run it: the traffic needs about 120 cores, and the tail comes from differences between machines.

1. **What is the servers' kernel time, and why do their threads wait in run queues while a third of the machine is idle?** The first table had only Java samples.
2. **Do the changes that gain on one machine shorten storms on 24, and what is the next limit?** Old and new builds run in turn on the same machines, because the hosts' stolen time differs between clusters.
3. **Where does the time go at full size after the changes?**
4. **Does the full size still fit and converge with the later fixes?** They added memory reserves, budgets for streams and relays, and rules for silent disks, and changed the order of repairs. Only this workload has 51 million replicas on a node, and relays under load.

The machines are those of [the first table](time-breakdown.md#the-run). The old build is `ef6abe49`, which is 0.6.0 with the bug fixes that followed it. No run had a violation or a missing notice.

## 1. Kernel time and run queues

One run of the old build had async-profiler, with kernel stacks, on every machine.

- **The servers were bound by CPU time in a storm,** at about 50,000 commits a second whether they led three shards or eight. One with half of its time stolen made a quarter of that.
- **The tunnel took about 1.5 cores of a server in one sample,** where the mean JVM took 2.4. That is about 110 µs for each of the 13,400 packets that a server sent a second, and the kernel time hardly fell between storms. Shard threads made 47% of the sends, workers' connections 21% and barriers 14%.
- **The node thread was 40 to 50% busy on every server,** not only on the root leader, because each applies every write.
- The run queues are long where a storm leaves 10 to 25% idle, and short between storms. The first table had compared their mean with the mean idle time. Why a saturated server stays a tenth idle was not found.

## 2. Old and new builds

**With half of the CPU time of three servers taken.** `take_cpu_time.py` ran on servers 4, 14 and 21 from the start of the traffic, beside what the hosts stole. The builds alternated on the same machines, both with the new benchmark and SDKs.
The program runs in the guest, so the node sees it as another process, and not as stolen time. The full-size run below had the real kind.

| Three runs each | `ef6abe49` | `ade33fd1` | Aim |
| --- | --- | --- | --- |
| Stolen from the mean server; from the worst, % | 11, 11, 12; 46, 63, 39 | 10, 12, 9; 32, 60, 22 | |
| First storm, s | 78.0, 74.7, 76.3 | 5.7, 6.4, 5.3 | 7.6 |
| Second | 63.9, 60.2, 61.7 | 4.5, 5.0, 5.0 | 7.6 |
| Third | 49.1, 45.3, 47.9 | 4.7, 5.1, 5.2 | 7.6 |
| Fourth | 34.1, 30.3, 32.7 | 5.2, 4.9, 4.8 | 7.6 |
| Writes a second that succeeded, of 102,000 | 71,200, 75,700, 74,400 | All | All |
| Write p99, ms | The timeout | 232, 129, 145 | |
| The slowest storm's own write, ms | 9,765, 735, 639 | 78, 74, 45 | 250 |
| Lookup p50; p99, ms | 61, 37, 50; 561, 259, 369 | 30, 28, 29; 228, 132, 91 | |
| Packets a second from the mean server | 13,200, 15,200, 13,600 | 9,300, 9,800, 9,900 | |
| Elections, with transfers | 36, 29, 26 | 86, 85, 87 | |

On the old build, server 4 still led its three shards at 60 s, and every storm ended only after the traffic.

**Earlier single runs,** without that program. Only the last two rows share their machines, and have a coordinator whose heap was allocated beforehand. The builds are cumulative, so these are no change's own gain.

| Build | Stolen, % | Storms, s | Writes a second | What it showed |
| --- | --- | --- | --- | --- |
| `ef6abe49` | 15 | 12.2, 11.7, 14.2, 14.7 | 73,500 | Part 1 |
| `8b5f0906`: leaderships by load, encoded writes, the search, read-ahead | 19 | 11.1, 8.7, 10.4, 9.1 | 82,300 | The root leader had lost 40%, slow processors and slow relays lagged, and repair reports took 16% of the root leader's thread. |
| `c1fc3a85`: home workers, grouped causes, the batch interval, one lane | 7 | 4.9, 4.4, 4.8, 4.6 | All | The storms' own writes took 199 to 419 ms, probably in pauses of the coordinator's collector. |
| `ef6abe49` with the benchmark and SDKs of `c1fc3a85` | 10 | 14.1, 9.8, 10.4, 7.8 | 94,900 | A part of the failed writes had been the client's or its machine's. |

Each change's own gain, where it was measured, is in its entry: [leaderships](leader-balance.md), [the root leader's thread](root-thread.md), [the search](index-at-the-limits.md), [home workers and classes](storms-beside-writes.md),
[remote inputs](remote-inputs.md), [batching](saturation.md) and [thread priorities](overload-failover.md). Those runs used one shared machine, whose load average was often 50 to 110, although each had its own cores.

## 3. The full size

One run of `fulwood-10x-live.json` at `83e7bd25`, by the method of [the first table](time-breakdown.md), with the same limit of 3.8 s. It checked 1,706,780,874 operations. The hosts stole 9% from the mean server, against 13% then, and more from the worst.
Later commits changed the pacing of the index build, Raft's timeouts and the flush timer, and dropped two changes to leases.

Times are seconds from the storm's write. Three numbers are half, 90% and the last.

| Storm at | 10 s | 20 s | 30 s | 50 s | 75 s | 110 s | 130 s | 160 s | 175 s | 230 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meanwhile | | | | Churn | Workers paused | The root leader is killed | Workers killed; a server restarts | A zone is killed | It is down | It restarts |
| **To the last notice** | **4.8** | **5.4** | **5.8** | **17.8** | **6.1** | **5.9** | **5.5** | **8.7** | **6.0** | **6.0** |
| On 0.6.0 | 20.8 | 27.7 | 48.0 | 63.3 | 52.5 | Never applied | 61.9 | 51.2 | 44.7 | 14.0 |
| Times the limit | 1.3 | 1.4 | 1.5 | 4.7 | 1.6 | 1.5 | 1.4 | 2.3 | 1.6 | 1.6 |
| Stolen from the worst server, % | 45 | 51 | 63 | 60 | 64 | 62 | 64 | 61 | 62 | 64 |
| Half; 90% of the facts announced | 2.3; 3.8 | 2.1; 3.7 | 2.1; 3.7 | 4.9; 10.4 | 2.5; 4.5 | 2.2; 4.2 | 2.4; 4.4 | 3.6; 6.2 | 2.7; 4.7 | 2.6; 4.5 |
| The write is acknowledged, ms | 26 | 17 | 17 | 74 | 120 | 25 | 22 | 137 | 169 | **376** |
| **Phases, by server** | | | | | | | | | | |
| Stale facts found | 0.5; 0.5; 0.5 | 0.2; 0.5; 4.5 | 0.2; 0.5; 0.5 | 0.5; 0.5; 0.5 | 0.5; 0.5; 0.8 | 0.2; 0.5; 4.8 | 0.2; 0.5; 0.5 | 0.5; 0.8; 1.0 | 0.5; 0.8; 0.8 | 0.5; 0.8; 0.8 |
| Level 1 | 0.6; 0.8; 1.2 | 0.8; 0.8; 0.8 | 0.8; 1.0; 1.4 | 1.7; 2.0; 4.6 | 1.0; 1.2; 1.8 | 0.8; 1.0; 1.1 | 0.9; 1.3; 1.4 | 2.4; 5.0; 6.6 | 1.7; 1.8; 1.9 | 1.5; 1.9; 2.0 |
| Level 2 | 1.3; 1.4; 1.7 | 1.0; 1.3; 1.4 | 1.3; 1.6; 2.1 | 3.7; 5.4; 7.5 | 1.9; 2.5; 4.1 | 1.2; 1.3; 1.3 | 1.5; 1.7; 1.9 | 5.7; 6.9; 6.9 | 2.0; 2.6; 2.6 | 1.9; 2.2; 2.5 |
| Level 3 | 4.3; 4.5; 4.8 | 4.0; 4.4; 5.4 | 4.2; 4.5; 5.8 | 11.6; 15.1; 17.8 | 5.0; 5.6; 6.1 | 4.5; 4.9; 5.9 | 5.0; 5.3; 5.5 | 7.2; 8.0; 8.7 | 5.4; 5.8; 6.0 | 4.8; 5.7; 6.0 |
| **The mean server until 90% had finished, %** | | | | | | | | | | |
| Computing | 32 | 30 | 30 | 43 | 34 | 31 | 30 | 30 | 29 | 44 |
| Kernel, with sending | 23 | 23 | 24 | 23 | 22 | 21 | 23 | 16 | 15 | 19 |
| Waiting for the disk | 2 | 2 | 2 | 1 | 2 | 2 | 2 | 1 | 1 | 1 |
| Stolen | 7 | 6 | 8 | 9 | 11 | 8 | 11 | 8 | 7 | 10 |
| Idle | 36 | 39 | 37 | 23 | 32 | 38 | 34 | 45 | 48 | 27 |
| **Of that idle time, %** | | | | | | | | | | |
| It is down, or leads no shard | 7 | 7 | 3 | 5 | 4 | 18 | 5 | 42 | 68 | 31 |
| It has finished | 12 | 13 | 16 | 22 | 17 | 9 | 11 | 6 | 4 | 17 |
| It waits for the write, or for its search | 7 | 6 | 6 | 6 | 8 | 5 | 4 | 9 | 3 | 7 |
| The slots are over 80% busy | 58 | 69 | 65 | 29 | 52 | 60 | 54 | 10 | 16 | 37 |
| A shard thread is saturated | 4 | 1 | 2 | 35 | 4 | 2 | 4 | 13 | 5 | 4 |
| The remainder: inputs, or leases | 11 | 4 | 7 | 4 | 15 | 8 | 22 | 21 | 4 | 4 |
| Busy slots, % | 84 | 86 | 84 | 76 | 71 | 82 | 77 | 61 | 72 | 72 |
| **The last server** | 8 | 23 | 16 | 10 | 12 | 23 | 6 | 20 | 19 | 4 |
| Its stolen time, %; its most shards | 3; 2 | 9; 4 | 1; 3 | 5; 4 | 1; 3 | 1; 6 | 3; 4 | 3; 6 | 1; 6 | 2; 7 |
| Why | No tail | Took a shard | Took a shard | Saturated | Took a shard | Took shards | No tail | Took shards | More shards | More shards |
| **Lookups: p50; p99, ms** | 27; 106 | 23; 105 | 25; 164 | 36; 196 | 35; 202 | 27; 357 | 27; 228 | 39; 386 | 40; 180 | 34; 202 |
| Those that waited for a repair | 126; 407 | 105; 308 | 109; 336 | 283; 983 | 156; 468 | 146; 1,833 | 128; 380 | 341; 1,259 | 235; 684 | 235; 709 |

| Over the whole run | 0.6.0 | `83e7bd25` |
| --- | --- | --- |
| Lookups: p50; p99, ms | 40; 294 | 27; 182 |
| Steady writes a second that succeeded; p50; p99 | 53,500; 7.7 s; the timeout | All 102,000; 45 ms; 528 ms |
| The root leader's thread: running; runnable, % | 60 to 69; 25 to 33 | Mostly 48 to 61; 11 to 27 |
| Load of the evidence; of the facts, s; elections in it | 226; 721; 209 | 156; 376; 151 |
| Elections during the traffic, with transfers | 97 | **287** |
| Restart of a zone, until ready, s | 47 to 98 | **63 to 119** |

**The bottleneck has moved to the workers.** In a plain storm, most of the servers' idle time is spent while the slots are over 80% busy. The tail from 90% to the last server is 0.2 to 1.3 s outside the churn, and no last server was a slow one.

## What stands in the way

| Miss | What the measurement shows |
| --- | --- |
| The storm during the churn, 17.8 s | It shares the slots with the churn's 3 million facts, which are repaired again and again. The functions that ran meanwhile alone need 13.4 s of all slots. The churning key's own writes were held for up to 8 s, and a dependent was stale for up to 31 s. |
| The storm in which a zone is killed, 8.7 s | Commits on some shard paused for 2.4 s, and level 1 ended only at 6.6 s, while 15 servers led all shards. With the zone already down, a storm takes 6.0 s. |
| One storm's write, 376 ms | Eight nodes were catching up then. It was not traced. |
| A storm on a leader without its index | It did not occur: the three nodes examined had built their indexes before they were ready, and no restarted node was ready before the last storm. So that aim is shown only by a simulation test. |
| **The restart is slower** | The root log to catch up is twice as long, since all writes succeed, and the node thread applies it alone. For the last 20 to 30 s that thread was 70 to 90% busy on a half-idle machine, and the traffic had ended for part of it. The early index build takes 3 to 4 cores before that, and may have a share. The root leader that restarted at 122 s was again not ready at 161 s. |
| Elections without a fault | Most are planned transfers: 205 of the 240 changes of leader that the samples show left a healthy node. The 151 during the load were not classified. |

## 4. The full size with the later fixes

One run at `08906a20`, on new machines of the same kind, without a profiler. It converged, and checked 1,703,331,676 operations without a violation or a missing notice. No write or lookup was refused.
The hosts stole 9% from the mean server, and 22% from the worst over the whole traffic. The mean server computed for 27%, was in the kernel for 20%, on the disk for 2%, and idle for 42%.

| Storm at | 10 s | 20 s | 30 s | 50 s | 75 s | 110 s | 130 s | 160 s | 175 s | 230 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| To the last notice, s | 5.5 | 5.1 | 5.1 | **23.8** | 5.9 | 6.0 | 5.2 | **12.3** | 5.8 | 4.5 |
| At `83e7bd25` | 4.8 | 5.4 | 5.8 | 17.8 | 6.1 | 5.9 | 5.5 | 8.7 | 6.0 | 6.0 |
| The write is acknowledged, ms | 79 | 35 | 37 | 77 | 78 | 27 | 55 | 49 | 33 | 59 |

| Over the whole run | `83e7bd25` | `08906a20` |
| --- | --- | --- |
| Lookups: p50; p99, ms | 27; 182 | 25; 134 |
| Lookups that waited for a repair: p99, ms | 983 | **2,986** |
| Writes: p50; p99, ms | 45; 528 | **59; 673** |
| Load, s; elections and transfers in it | 532; 151 | 532; **288** |
| Elections and transfers during the traffic | 287 | 334 |
| Restart of the zone, s | 117 | 105 |

Two storms were slower, and they hold the slowest waiting lookups. With one run of each build, neither difference is settled.

- **At 160 s,** the root leader that was killed at 111 s belonged to another zone than the one killed at 161 s, and was ready only at about 169 s. So nine shards had lost two replicas. Each logged its takeover within 2.1 s, and the longest gap in commits, 8.0 s, ended about when that node was ready. In the earlier run, both faults hit one zone.
- **At 50 s,** the functions that ran during the churn needed 15.7 s of all slots, against 13.4 s. Whether the changed order of repairs caused that was not examined.
