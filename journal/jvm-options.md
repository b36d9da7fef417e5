# JVM options

## Problem

Fourteen JVMs share the benchmark machine. Compilation took 20 to 30% of the servers' CPU in the first minute, and the
first storm had a lookup p99 of 100 to 900 ms.

## Collector

| Node collector | Observation |
| --- | --- |
| ZGC, first version | No pauses. Its heap gets no huge pages unless `shmem_enabled` allows them. |
| G1 with huge pages and a young generation of 512 MB | Pauses of 5 to 60 ms, more than once a second in a storm, and up to 845 ms while it copied the tasks of 2.4 million stale facts. The heap grew to 40 GB of address space. |
| ZGC again, with the hash tables off the heap | Chosen. Before that move, server CPU was 553 s against G1's 530 s in neighbouring runs. |

Switching to G1 was a wrong guess: it did not lower the lookup p99. Off-heap memory gets huge pages through
`GLIBC_TUNABLES` (`hugetlb=1` alone was not enough: [lookup-path.md](lookup-path.md)). A dependent load in 1 GB took 290 ns with them and 447 ns without.

## Compilation

Two runs of each, in turn, on G1 unless stated, with the `fulwood-small` graph and three storms. The first run of each
shared its host with other tenants.

| Options | Server CPU, s | Worker CPU, s | First storm over the floor |
| --- | --- | --- | --- |
| Default inlining | 588, 530 | 313, 272 | 1.86, 1.37 |
| Clients on C1 only, nodes on ZGC | 547, 553 | 221, 210 | 1.67, 1.24 |
| `FreqInlineSize=100`, `InlineSmallCode=700`, `MaxInlineLevel=9` | 483, 483 | 223, 212 | 1.18, 1.16 |

Less inlining won, also in the initial load (180,000 and 196,000 commits a second, against 102,000 and 163,000). Its cost
after a long warm-up was not measured.

## The first storm

A storm 2 s after the load meets code that is still being compiled. Its stale-hit p99 is three to five times that of the third storm,
which is within 10 ms of the roofline. `compare.json` with storms at 2, 7 and 12 s, in turn, on 32 vCPUs; runs whose vCPUs waited
more than 35 s for the host are omitted. Times are in ms.

| Compiler threads of all JVMs | First storm: lookup p99 | Stale-hit p99 | Verdict |
| --- | --- | --- | --- |
| Default | 63, 26, 29, 64, 71 | 261, 292, 222, 231, 274 | |
| `SCHED_IDLE`, set from outside, with lookups routed to leaders | 18, 22, 21 | 158, 142, 144 | Not adopted |
| Default, with the longer intervals of [batching.md](batching.md#under-a-backlog) | 32 | 163 | |
| The same, at nice 15 (`CompilerThreadPriority`) | 44, 56, 40 | 254, 213, 193 | No gain |
| `PerMethodTrapLimit=0` on the nodes, with platform threads for the slots | 95 | 307 | Worse |

`SCHED_IDLE` shows that competition with the compilers causes about 40% of that tail. No JVM option sets it, it gives a saturated
node no compilation at all, and no run separated the nodes from the eleven client JVMs that share their cores only in this benchmark.
The wrong guess was that a nice value would do the same.

### Trained profiles and uncommon traps

Storms 3, 7.5 and 12 s after the warm-up, at `6c806d5`. Runs with a host wait above 2 s are omitted. The AOT cache (`-XX:AOTCache`, with
method profiles) was trained on the same workload with another seed, so its gain is an upper bound.

| Nodes | Clients | First storm: stale-hit p99, ms | Third storm | Server CPU, s |
| --- | --- | --- | --- | --- |
| Default | Default | 222 | 52 | 319 |
| Default | C1 only | 215, 127 | 49, 53 | 330, 322 |
| AOT cache | Default | 166 | 63 | 311 |
| AOT cache | C1 only | 165, 86 | 52, 50 | 307, 320 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | C1 only | 99, 95 | 164, 70 | 340, 344 |
| Generational Shenandoah with huge pages | Default | 300, 249 | 56, 48 | 350, 358 |

Deoptimization on the nodes thus causes about half of the first storm's tail. Without traps a node pays 5% more CPU for its whole life, and
its warm storms were worse. The cache needs a cluster run in every build, and its range overlaps the default's. Neither was adopted; both
can be set through `FACTD_JAVA_OPTIONS`.

`SoftMaxHeapSize=3g` was a JVM option at first, and a node with a smaller `-Xmx` then refused to start. `HeapTarget` sets it at run time.

With the repair state off the heap, garbage still filled those 3 GiB. With `SoftMaxHeapSize=1g`, a node of `fulwood-small.json --peak` had 2.1-2.2 GB
resident instead of 4.3, and commits were no slower (398,000 a second against 326,000; one run each, the second on a busier host). A fixed 1 GiB would make the
collector run without pause beside large values, which are on the heap. So the target follows the live heap, between 1 GiB and the former value.
Over whole runs, which end with a storm of writes, three nodes then had 8.6, 8.9 and 11.5 GB instead of 14.3. Young collections took 2.5 µs for each commit; two earlier runs had 1.0 and 2.8.
