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
