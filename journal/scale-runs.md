# Scale: the runs up to release 0.3.0

[docs/scaling.md](../docs/scaling.md) has the current figures, and [scale.md](scale.md) the bottleneck of each size.
Each figure is from one run, with 3 replicas, fsync on, and default settings unless stated. Every run had no violation and converged.
Bold figures miss their target.

## Hardware and commands

The separate machines are virtual machines with 4 GiB of memory a core, on shared hosts. Their speed differs by up
to a factor of 2. Two properties make them slower than most real machines:

- **The network is a tunnel that runs on the machine's own cores.** A round trip takes 2 to 3 ms. Near 20,000
  packets a second, the tunnel takes about two cores and starts to queue. It limits most figures below.
- **The first access to memory is slow**, at 4 to 7 ms a MiB.

```sh
# On each server, with its own ID.
factd server --node-id ID --nodes 0=db0:7400:7500,1=db1:7400:7500,... \
  --data-directory /var/lib/factd --bind 0.0.0.0 --insecure
# On the coordinator.
factd bench --workload FILE --report report.json --load-generators N --check-on-workers \
  --endpoints db0:7400,db1:7400,... --listen bench1:7900 --insecure
# On each client machine. ROLE is worker, subscriber or load.
factd bench join ROLE --coordinator bench1:7900
```

Node faults and worker pauses were sent with `kill`, since [the benchmark](../docs/benchmark.md#separate-machines) cannot reach
them. A remote worker cannot rejoin a run, so `kill_workers` was imitated: the process was stopped for 2 s, and its connections
were reset with `ss -K`. Two servers of each cluster ran a sampling profiler. Memory and disk include the heap, the logs and the
evidence, and are divided by the fact replicas.

## 40 million facts on one machine

`factd bench --workload workloads/fulwood.json` at commit `05bdbc0`, on the 32 vCPUs of [performance](../docs/performance.md), with 125 GiB of memory.
The file starts 6 nodes and 80 worker JVMs, which overload that machine. The middle column has the same 400 workers in 10 processes,
and `--duration 39`.

| Measure | Target | `fulwood.json` | with 10 worker processes | `fulwood-small.json` |
| --- | --- | --- | --- | --- |
| Initial load | 180 s | **243 s** | 148 s | 10.5 s |
| Storm recovery, three times, ms | Within 10% of the last column | **6,920, 6,261, 6,778** | 3,569, **3,792**, 3,491 | 3,331, 3,297, 3,290 |
| Lookup p99 in those storms, ms | | 389-738 | 27-55 | 5-37 |
| Storm with the root leader killed | 1.7x floor | **3.43x** | | 1.19x |
| Storm with 10% of the workers paused, killed | 1.7x floor | **1.76x, 2.97x** | | 1.24x, 1.24x |
| Churn: longest stale time, unrelated storm | 10 s, 2.5x floor | **36 s, 8.7x** | | 9.2 s, 1.98x |
| Peak resident memory a fact replica | 300 bytes | **450** | **434** | |
| Disk a fact replica | 200 bytes | **212** after the load, 183 after 20 s, 195 at the end | 182 at the end | |
| Restart of a node until it is ready | 30 s | 14 s | | 6.4 s |

The vCPUs waited 390, 86 and 7 s for their host.

## 40 million facts on 6 servers

`workloads/fulwood.json`, extended to 250 s with a node wiped at 160 s and a storm at 185 s. It ran at commit `1f440a2` on 6 servers of 8 cores,
80 worker machines of 2 cores, and 2 subscribers and 2 load generators of 4 cores.

| Measure | Target | Measured |
| --- | --- | --- |
| Initial load | 180 s | 177 s, of which 38 s for the evidence |
| Storm of 300,000 facts (floor 2.86 s), three times | 1.3x | 1.24x, 1.20x, 1.23x |
| with 10% of the workers paused | 1.7x | 1.28x |
| with the root leader killed | 1.7x | **2.10x** |
| with 10% of the workers reset, 9 s after that node was restarted | 1.7x | **1.81x** |
| during the rebuild | | 1.21x |
| during churn on another rate | 2.5x | 2.02x |
| Churn: acknowledgement p99, longest stale time, wasted compute | 1.1 s, 10 s, 10% | 1.01 s, **10.5 s**, 4.7% |
| Lookup p50 over the run | | 10.4 ms |
| Lookup p99 in the three storms | twice the next row | **46-56 ms** |
| p99 of a UDP echo from the load generators, in those storms | | 6.0 ms |
| Resident memory a fact replica, after the load and at its peak (4 of the nodes) | 300 bytes | **422, 447** |
| Disk a fact replica, after the load, 30 s later and at the end (4 of the nodes) | 200 bytes | **205**, 176, 196 |
| Rebuild of an empty node under load | 120 s | 63 s |
| Lookup p99 of each second of the rebuild; 31 ms before | doubled | Median 34 ms, but **16 of 64 seconds at 63 to 225 ms** |
| Operations checked | | 157.1 million; no lookup was refused |

The restart time of this run was not kept. It was 17 s at commit `d13d650`, where 4 shards a node also gave 1.51x with the leader killed.

A replica takes 265 bytes off the heap. The heap is 3 GiB of each node's 8.2 GiB, though 0.4 GiB of it is live. A second cluster ran beside the first with
`FACTD_JAVA_OPTIONS="-XX:ZUncommitDelay=20 -XX:ZCollectionIntervalMinor=2"`, and its workers on 20 machines. Its UDP echo had a p99 of 28 ms.

| Memory a replica from 100 s after the load | Load | Storms | Leader killed | Workers reset | Churn | Rebuild |
| --- | --- | --- | --- | --- | --- | --- |
| **338-352 bytes** | **185 s** | 1.20-1.21x | **1.87x** | 1.30x | **11.1 s**, storm 2.37x | 66 s; **3 of 68 seconds** doubled the p99 |

## Ten times the traffic on 48 servers

`workloads/fulwood-10x-traffic.json --warmup 8` has the lookups, workers and storms of `fulwood-10x.json` on 25 million facts. It ran with that file's
events up to 65 s, and a last storm in which the root leader was killed. The commit was `ca91033`, on 48 servers of 8 cores, 80 worker machines of
3 cores, 16 load generators of 4 cores and 2 subscribers of 8, with `FACTD_JAVA_OPTIONS="-Xms4g -XX:SoftMaxHeapSize=4g -XX:+AlwaysPreTouch"`.

| Measure | Target | Measured |
| --- | --- | --- |
| Storm of 3 million facts (floor 2.86 s), three times | 1.5x | **1.56x, 1.53x**, 1.45x |
| with the root leader killed | | 1.68x |
| during churn on another rate | 2.5x | **4.91x** |
| Churn: acknowledgement p99, longest stale time, wasted compute | 1.1 s, 10 s, 10% | **1.52 s, 28 s, 10.5%** |
| 600,000 lookups/s, none refused | | p50 33 ms, p99 125 ms |
| Writes at 2,000/s | | p50 61 ms, p99 398 ms |
| Operations checked | | 250 million |

## 400 million facts on 48 servers

`workloads/fulwood-10x.json --warmup 8`, on machines of the same sizes and with the same JVM options. The servers ran the older commit `8709b73`,
with 4 shards a node.

| Measure | Target | Measured |
| --- | --- | --- |
| Load of 30 million evidence records | | 346 s |
| Load of the facts | | 319 s, at 1.25 million/s |
| Storm of 3 million facts (floor 2.86 s), three times | 1.5x | **1.66x**, 1.37x, **1.60x** |
| with 10% of the workers paused | | 1.57x |
| with the root leader killed | | **5.87x** |
| while that node was restarting | | 1.53x |
| during churn on another rate | | **8.55x** |
| Churn: acknowledgement p99, longest stale time | | 1.10 s, **34 s** |
| Lookups | 600,000/s | 600,000/s, none refused |
| Lookup latency | | p50 35 ms, p99 110 ms; p99 99 to 131 ms in a storm |
| Writes at 2,000/s | | p50 73 ms, p99 266 ms |
| Memory and disk of the median node | | 13.6 GiB and 5.3 GiB |
| Restart of a node until it is ready | | 69 s |
| Operations checked | no violation | 1.46 billion, with 4.6 million constrained lookups |

That commit precedes the new leader's fast pass for recent changes, and the pacing of repairs under churn. The full file has not been run with them.

## Scaling curve

`--peak --warmup 5 --peak-phase 6` at commit `ca91033`, with the same JVM options.
`workloads/peak-6.json` is the file for 6 servers; the record counts and worker processes grow in proportion, at 200,000 facts a
server. For every 3 servers there were 5 machines of 3 cores, each with a worker and a load generator. Each of the 2 subscribers got
every notice.

| Servers | Lookups/s | Of linear | Commits/s | Of linear | Shard loop time a commit | Evidence writes/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2,080,000 | | 240,000 | | 25 µs | 43,300 |
| 6 | 3,740,000 | 90% | 280,000 | **58%** | 39 µs | 50,500 |
| 12 | 6,500,000 | **78%** | 467,000 | **49%** | 47 µs | 36,700 |
| 24 | 16,530,000 | 99% | 686,000 | **36%** | 53 µs | 42,700 |
| 48 | 30,510,000 | 92% | 1,293,000 | **34%** | 62 µs | 36,200 |

The target is 80% of linear. Single runs are uncertain by a quarter or more: other runs and commits reached 2.6 million lookups/s and
304,000 commits/s on 3 servers, and 845,000 commits/s on 24.

- **Lookups scale only while batches stay large.** Each load generator keeps 768 lookups outstanding for each node, and at least 6,144. With
  6,144 at every size, spread over 8 clients, 48 servers reached 4.8 million/s.
- **A commit costs more once its inputs are on other nodes.** With 3 servers, every node has a replica of every input. With 48, 94% of the input
  facts must be fetched from their shard's leader. From 24 to 48 servers, commits grow by 1.9 times.
- **Evidence writes do not scale, by design**: one leader sends each of them to every node, which is 150 MB/s with 48. Their figure includes the
  repairs that they cause, and comes from one client with 4,096 writes outstanding. Without repairs it is 61,400/s on 3 servers and 40,400/s on 48.
  In batches, 48 servers took 87,000 records/s.

## 30 minutes of storms, churn, creates and deletes

`factd bench --workload workloads/soak.json` at commit `d13d650`: 500,000 facts on 3 local nodes with 4 shards each, on cores that other processes shared. It made
10 million commits, and created and deleted 360,000 facts and evidence records. The ranges are sums over the nodes.

| Minutes | Resident memory, MiB | Disk, MiB |
| --- | --- | --- |
| 0 to 5 | 4,833 to 11,191 | 363 to 1,700 |
| 5 to 15 | 11,191 to 11,644 | 1,700 to 2,480 |
| 15 to 22.5 | 11,644 to 11,730 | 2,180 to 3,212 |
| 22.5 to 30 | 11,675 to 11,737 | 1,871 to 2,747 |

Both level off. Each heap grows to its soft limit of 3 GiB, and the logs grow and shrink with the snapshots.
