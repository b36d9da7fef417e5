# Where the time goes at full size

**Question.** On 24 servers, half of a storm's facts were repaired in 3 to 5 s and the last in 18 to 54 s ([scale-live.md](scale-live.md)). That run had no measured split of the servers' time.
What do the servers of release 0.6.0 do until 90% of them have finished, and why are the last ones last? One machine cannot answer it: `fulwood-10x-live.json` needs about 480 GiB, and the tail comes from differences between machines.

[tail-runs.md](tail-runs.md#3-the-full-size) has the same table after the changes that this one led to.

**Answer.** Storms took 14 to 63 s against a limit of 3.8 s. Half of a storm's facts were announced about 3 to 5 s after its write was acknowledged, unless it met a churn. The rest waited for a few servers, which had lost a quarter or more of their
CPU time to their hosts, led the root group, or had taken over a neighbor's shards. Until 90% of the servers had finished, the mean server was 25 to 50% idle, and the workers' slots 44 to 71%.

## The run

One run of `workloads/fulwood-10x-live.json` at its full size, on the unchanged release 0.6.0 (`1ead8032`): 24 servers of 8 cores and 32 GiB with the heap options of [sizing](../docs/sizing.md), 20 worker machines of 3 cores,
8 load generators of 2, two subscribers of 3, and a coordinator of 8. The machines are virtual, on shared hosts, and their network is a tunnel that uses their own cores.
The run checked 1,644,156,020 operations without a violation or a missing notice, and converged.

**The limit.** A storm has 3 million facts, whose functions sleep for 2.86 s on the 4,000 slots. Sleeps that overshoot by 0.6 ms, and an eighth of the slots for the steady writes, make that 3.8 s.
They overshot by 0.97 ms in this run, which would make it 4.1 s. The servers' cores permit about that: in the last storm, one with three shards and 3% stolen finished in 4.4 s, and was 40% idle.

Times are seconds from the storm's write. Three numbers are half, 90% and the last. A server has finished a phase when both subscribers hold that phase's notices from all shards that it leads. *Stolen* is the CPU time that the host took.

| Storm at | 10 s | 20 s | 30 s | 50 s | 75 s | 130 s | 160 s | 175 s | 230 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meanwhile | | | Churn from 40 s | Churn | Workers paused | Workers killed; a server restarts | A zone is killed | It is down | It restarts |
| **To the last notice** | **20.8** | **27.7** | **48.0** | **63.3** | **52.5** | **61.9** | **51.2** | **44.7** | **14.0** |
| Times the limit of 3.8 s | 5.5 | 7.3 | 12.6 | 16.7 | 13.8 | 16.3 | 13.5 | 11.8 | 3.7 |
| Stolen from the worst server, % | 54 | 49 | 38 | 34 | 36 | 38 | 35 | 40 | 51 |
| Half; 90% of the facts announced | 6.7; 10.4 | 7.6; 11.1 | 3.5; 7.3 | 10.6; 36.2 | 7.0; 19.2 | 3.6; 8.1 | 4.5; 11.1 | 4.8; 11.9 | 3.9; 8.3 |
| **Phases, by server** | | | | | | | | | |
| The write is acknowledged | 3.8 | 4.9 | 0.5 | 0.2 | 2.0 | 0.6 | 0.4 | 0.2 | 0.8 |
| Stale facts found | 4.5; 4.8; 4.8 | 5.2; 8.2; 16.2 | 1.0; 6.2; 23.0 | 1.0; 1.8; 38.2 | 2.5; 3.2; 13.2 | 1.0; 1.5; 8.8 | 1.0; 1.2; 3.5 | 1.0; 1.8; 7.0 | 1.2; 1.8; 1.8 |
| Level 1, `landed_cost` | 4.8; 6.8; 9.3 | 5.9; 8.1; 9.7 | 3.6; 3.9; 4.0 | 2.9; 10.1; 37.4 | 4.1; 5.3; 14.1 | 1.8; 3.4; 6.1 | 2.3; 4.3; 10.4 | 2.2; 3.3; 12.6 | 2.2; 3.6; 3.8 |
| Level 2, `tax_estimate` | 8.2; 9.6; 9.7 | 8.5; 9.9; 10.0 | 4.0; 4.4; 4.5 | 36.8; 37.9; 38.2 | 7.8; 14.4; 14.5 | 5.9; 6.5; 6.6 | 8.0; 11.2; 11.7 | 12.5; 12.8; 12.8 | 3.6; 4.4; 4.5 |
| Level 3, `quote`, which ends the storm | 10.2; 18.2; 20.8 | 10.8; 26.6; 27.7 | 5.7; 17.4; 48.0 | 38.5; 42.7; 63.3 | 14.6; 26.2; 52.5 | 7.2; 11.5; 61.9 | 12.3; 23.8; 51.2 | 13.1; 21.1; 44.7 | 7.6; 12.0; 14.0 |
| **The mean server until 90% had finished, %** | | | | | | | | | |
| Computing | 27 | 30 | 30 | 39 | 31 | 28 | 26 | 24 | 30 |
| Kernel, with sending | 22 | 23 | 23 | 23 | 23 | 22 | 16 | 17 | 19 |
| Waiting for the disk | 2 | 2 | 2 | 1 | 2 | 2 | 1 | 1 | 1 |
| Stolen | 15 | 14 | 14 | 12 | 13 | 18 | 11 | 9 | 10 |
| Idle | 34 | 32 | 31 | 25 | 31 | 29 | 47 | 50 | 39 |
| Sent; written, MB/s | 21; 50 | 23; 70 | 24; 67 | 25; 75 | 21; 72 | 22; 39 | 17; 27 | 14; 35 | 19; 41 |
| **Of that idle time, %** | | | | | | | | | |
| It is down, or leads no shard | 2 | 4 | 4 | 4 | 2 | 6 | 58 | 62 | 46 |
| It has finished | 38 | 50 | 62 | 12 | 45 | 34 | 14 | 17 | 29 |
| It waits for the write, or for its search | 31 | 28 | 10 | 2 | 8 | 10 | 4 | 1 | 5 |
| The slots are over 80% busy | 2 | 3 | 7 | 2 | 1 | 0 | 0 | 0 | 1 |
| A shard thread runs or is runnable for over 80% | 12 | 7 | 10 | 54 | 24 | 26 | 7 | 10 | 13 |
| The remainder: other servers' inputs, or leases | 14 | 7 | 7 | 27 | 21 | 24 | 17 | 10 | 6 |
| Workers meanwhile: busy slots; stolen, % | 42; 18 | 51; 18 | 56; 18 | 51; 14 | 38; 14 | 42; 12 | 38; 10 | 29; 10 | 37; 9 |
| **The last server** | 7 | 7 | 3 | 14 | 22 | 22 | 22 | 22 | 10 |
| Its stolen time, %; its most shards | 14; 5 | 9; 5 | 12; 3 | 28; 3 | 36; 3 | 38; 5 | 24; 5 | 15; 5 | 11; 8 |
| Its backlog before the write, thousands | 1 | 2 | 126 | 141 | 289 | 68 | 93 | 295 | 2 |
| Why | Handover | Handover | Root leader | Slow machine | Slow machine | Slow machine | Slow; more shards | Backlog; more shards | More shards |
| **Lookups: p50; p99, ms** | 37; 273 | 34; 201 | 43; 261 | 45; 255 | 40; 226 | 46; 376 | 46; 380 | 37; 275 | 38; 241 |
| Those that waited for a repair | 412; 1,175 | 394; 1,175 | 471; 4,624 | 456; 4,968 | 333; 1,047 | 511; 1,515 | 496; 1,546 | 432; 1,488 | 358; 926 |

The storm at 110 s is missing: its write timed out after 20 s, and was never applied. The root leader was killed at 111 s.

| Over the whole run | Result | Stolen, % |
| --- | --- | --- |
| Lookups: p50; p99 | 40; 294 ms. None was refused. | Servers 13, from 2 to 28; load generators 8 |
| Lookups that may wait; the 32,771 that did | 40; 309 ms, and 442; 4,227 ms | The same |
| Steady writes | 53,500 of 102,000 a second succeeded. The p50 was 7.7 s, and the p99 is the timeout of 20 s. | Root leaders 5 to 14; coordinator 14 |
| The ten storms' own writes: median; slowest | 0.7 s; the timeout | The same |
| Load of the evidence; of the facts | 226 s; 721 s, with 209 elections. The servers were 68%; 30% idle. | 12; 17 |
| Restart of a zone of eight, until ready | 47 to 98 s. The server that had restarted at 122 s was not ready when it was killed again at 161 s. | Servers 13, until 240 s |

## Why the last ones were last

1. **A slow machine keeps its shards, and the steady writes take most of its repairs.** Servers 2, 14, 19 and 22 lost 25 to 28% on average, and never counted as degraded. With a backlog, 14 and 22 made 9,000 to 15,000 commits a second,
   where undisturbed servers made 27,000. The steady writes need 5,000 to 6,000 of those. So server 22 had a backlog from 45 s to 225 s, while most others had none between storms.
2. **A handover in a storm is slow, and overloads two neighbors.** Servers 11 and 6 lost about half of their time, and handed over at 18 and 23 s. Their six shards' new leaders then scanned for 6 to 30 s. Every other new leader's scan took at most 3.5 s.
   When server 8 handed over while a zone was down, server 10 led eight shards.
3. **The root leader also leads three shards.** Server 3 was among the last three in each storm while it led the root group, also with 6 to 12% stolen. Its JVM used 3.9 cores, and that of the undisturbed server 1 used 3.4.
4. **One server's level 1 delays every server's levels 2 and 3.** In each storm, level 2 ended on all servers within 1.3 s after the last server's level 1. At 50 s, no server finished before 38 s, although half had done level 1 at 2.9 s.
5. **A storm has no share of its own.** One to three seconds after its write was acknowledged, at most 1% of the stale facts were counted under its key. Except for a churn's, nearly all others were in the queue that all changed keys share once `CauseTable.selectCause` has reached its limit.
   So a storm's facts compete with the old backlog there. What a share of its own would gain was not measured.

Overlapping storms share one backlog, so no column after the first is an independent trial.

## Threads and leaderships

**The root leader's thread is saturated.** On the three successive leaders it ran for 60 to 69% of the time, and was runnable without a core for another 25 to 33%. That is about 12 µs of CPU time for each write that succeeded.
Of its Java samples on server 3, applying entries had 31%, building them 11%, the periodic tick with its scans of pending requests 11%, admitting other nodes' writes 10%, starting its own clients' requests 8%, and repair reports 7%.

**The shard threads' profile is flat, and alike on slow and fast servers.** On server 22 and on server 1, the scheduler had 18% and 26%, the search for dependents 17% and 10%, publishing inputs 13% and 10%, receiving them 12% and 14%, and results 7% and 10%.
No method had over 7% by itself.

The mean server's JVM used 2.9 cores: 1.3 for the shards, 0.3 for the node thread, 0.3 for disk tasks, which were snapshots on server 22, and 0.45 for client and worker connections. Its threads also waited in run queues for 2.5 cores' worth of time, although 36% was idle. That was not explained.

The terms rose by 97 after the load. The samples show 74 changes of leader: 26 from a degraded node, 23 from a killed or silent one, and 25 from a healthy one, as when a shard returns to its preferred leader.
The nodes logged eight handovers during the traffic: seven for round trips of 33 to 81 ms, on servers that were losing about 40 to 60%, and one for a sync of 76 ms. Each reported that other processes took 0% of its CPU time, so that measure did not show the stolen time.

## What this run cannot show

- It is one run. Its hosts took a mean of 1.0 cores from each server, against 0.9 in the earlier run, and from other servers. Compare a later run only beside its stolen time.
- The coordinator sends all writes. It was 32% idle, but its threads waited for cores too, so a part of the writes' latency may be its own.
- One subscriber's machine lost 52%. The p99 from a function's return to its notice was 387 ms.
- Kernel time includes the tunnel, and was not divided into sending and other work. The tunnel's user time counts as computing.
- The sampler and a flight recording of stack samples ran on every server. Their cost was not isolated. Times from the samples, such as the search's, are late by up to about 0.5 s.

**Wrong guess:** I first took a server as finished when its status no longer listed the storm's key. By that rule, 91% of the idle time at 50 s was that of finished servers, although none finished before 38 s. That led to the fifth cause, and to the use of the notices.

## Repeating it

The programs are in [`experiments/time-breakdown/`](../experiments/time-breakdown), and each states its usage.

1. On every machine, start `sample_machine.py`. On servers, add `--java-argument server --status-url URL`, start the node with `--http-port`, and record `jdk.ExecutionSample` for `ProfileSummary.java`.
2. Run [the benchmark](../docs/benchmark.md#separate-machines) with `--check-on-workers --warmup 8 --load-generators 8 --keep-data` and a heap of 24 GiB. Put the Unix time before each line of its output.
3. After the traffic and before the nodes stop, read the version of each storm's record. Give those to `StormNotices.java`, and run it and `SlotUsage.java` on the coordinator.
4. Compress the samples with `xz`, and run `analyze_storms.py` and `analyze_servers.py`.
