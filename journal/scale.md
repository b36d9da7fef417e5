# Scale: the bottleneck at each size

All runs are on the virtual machines of [scale-runs.md](scale-runs.md). Most comparisons are one run of each
version, not three alternating ones, and the machines are noisy: the same commit recovered from the same storms in
1.72-1.74x the floor, and five minutes later in 1.40-1.45x. Changes that were made together were not measured apart.

## 5 and 6 servers: packets, not cycles

The first fault run was correct but slow, and the first run with 80 worker machines had a lookup p50 of 13 to 16 ms
with three cores of each server idle. Per-thread CPU times showed the tunnel's two threads near 80%, and each server
sent up to 20,000 packets a second even between storms. Everything that "batches while it is busy" had been tuned on
loopback, where a packet costs a few microseconds and a sender is never busy. From the code:

- Barrier rounds overlapped every 400 µs, whatever the round trip: up to 2,500 rounds a second to 5 peers.
- A worker with 5 slots flushed about one result to each node, and got one lease and one outcome in two more packets.
- The client sent nearly every lookup alone, and gRPC added pings to estimate the bandwidth.

`Pacing` now derives one interval from the barrier's measured round trip (2/3 of it) and the node count. It spaces
overlapping rounds and peer writes, and delays outcomes and notices until they can share a packet. It is 0 on loopback. Congestion
raises the round trip and so the batch size. `LookupPacing` does the same in the client. A worker with few slots for
each node collects results for up to 16 ms and prefetches for up to 64 ms.

| 2.5 million facts, 6 servers, 80 worker machines | Before (two runs) | After |
| --- | --- | --- |
| Storm recovery over the floor | 1.72-1.74, 1.40-1.45 | 1.19-1.27 |
| Lookup p50 | 16.5, 13.1 ms | 9.2 ms |
| Lookup p99 in a storm | 125-140, 94-119 ms | 61-94 ms |
| Packets/s of a load generator | 16,000 | 3,000 |
| Packets/s of a server in a storm | 11,000-23,000 | 10,000-16,000 |

## 6 servers: the evidence feed resent itself

Loading 3 million records took 57 s, with the node loops at 100% and 20 to 40 MB/s leaving every node. The first
guess was the new garbage collector. The profile showed `Barrier.tick` serializing messages: every node sent every
peer the entries that it lacked, 4 MiB at a time, and sent them again after 20 ms. The feed now has a window, a
timeout that grows with the bytes in flight and doubles, and only an idle leader sends a large entry at once.
The load then took 21 s.

## A wrong commit, found on the way

The feed change shifted the simulation's timing, and seed 298 broke P3: a commit had read a superseded input. A
deposed shard leader, whose loop had been paused through a sweep, answered a watch. The tombstone that made the fact
stale was already dropped, so the old record looked current again. Lookups guard against this with the swept
revision, but `WatchServer` used the check that is meant for a confirmed leader. It now uses the same check as lookups.
No scenario test pins this race yet; it needs two shards and a stale leader directory.

## 12 and 24 servers: retries that amplified stalls

On fresh machines the load fell to 50,000 facts/s, and nodes missed status polls for seconds. Touching new memory cost
4 to 7 ms a MiB, and the heap was growing. During a stall, every unanswered watch was repeated each 100 ms, and
`WatchServer` led the profile of the shard threads. With a pre-touched heap, a 500 ms repeat and the root window below,
peak commits went from 107,000, 120,000, 282,000 and 328,000 to 156,000, 259,000, 393,000 and 627,000 a second on 3, 6,
12 and 24 servers. The second set also ran on machines that had been used before.

## 48 servers: the root leader's link

Two limits were paced before the first run, from arithmetic: 47 nodes at 2,500 rounds a second would be 117,000
requests for each voter, and a root entry costs the leader four packets a node. Rounds are now 150 µs apart for each node
above six, and root entries four times that. The price is latency: 6.3 ms between rounds and 25 ms between entries.

The first run found a third. A bulk load of evidence filled the root leader's link (160 MB/s) with copies for 45
learners. Connections timed out, the leader stepped down, and learners fell back to snapshots. The run stayed correct.
The leader now keeps at most 8 MiB of copies in flight. It has since carried 30 million records.

The benchmark's coordinator was a bottleneck too: forwarding each notice to 24 load generators took 287 MB/s. It now
picks two of them.

What remains is all-to-all traffic. Each of 48 servers exchanges watches with 47 others and leases with 80 workers, so
a packet carries little, and the commit curve flattens. Not tried: giving each worker a few nodes at a time.

## 6 servers, 40 million facts: the new leader's scan and the slowest node

| One run each | `2cb8de0`, 12 shards | near `4ddb9fb`, 24 shards | `33ddf6d` | `d13d650` |
| --- | --- | --- | --- | --- |
| Load | 294 s | 234 s | 203 s | 186 s |
| Storm | 1.25-1.29x | 1.16-1.17x | 1.18x | 1.22-1.31x |
| with a root voter killed | 10.5x | 6.4x | 4.78x | 1.51x |
| during churn | 3.8x | 4.0x | 2.27x | 2.66x |
| Longest stale time in churn | 26 s | 19 s | 16 s | 21 s |
| Memory, disk a replica (bytes) | 521, 409 | 549, 402 | 499, 186 | 436, 210 |

Each column has different machines, so the slower plain storms of the last one may be noise or a regression.

- **The scan.** After a kill the reported stale count was normal within 4 s, yet recovery took 13.7 s: the new leader did not know
  of the rest. Its scan took about 7 µs a fact, a third of it to build the reverse index. A first pass that only looks for recently changed
  keys (`RecentChangeScan`) gave the last column.
- **The slowest node.** Definitions are acknowledged without waiting for repairs, so stale facts collect on the node that repairs most
  slowly. At `33ddf6d` the backlog reached 950,000. That node's memory grew by 4.5 GB, garbage collection took a quarter of its CPU time,
  and `LeaseTable.tick`, which copied every lease, 21 to 29% of its shard threads. Both made it slower still. The tick now checks only
  old leases, and the benchmark pauses at 40,000 stale facts a shard. [limits.md](limits.md) has the server's backpressure.
- **Memory misses its target because of the heap.** Without its 3 GiB, a replica takes about 275 bytes. A soft limit of 1 GiB gave 348 bytes and a
  load of 253 s, on other machines and with fewer worker machines. The default stays.
- **A rebuild raises the lookup p99** from 20 ms to 30-185 ms. Snapshots fill the tunnel: a UDP echo to the rebuilding node had a p99 of
  160-240 ms, against 10 ms before. At 48 MiB/s the rebuild took 87 s instead of 34 s, and most seconds stayed below 50 ms. Four had 83 to
  297 ms, for a cause that was not found, so the default stays.
- **Shards.** On the same 6 servers, peak commits were 237,000/s with 2 shards a node and 307,000/s with 4, and lookups 2.8 and 2.9 million/s.
  The first two columns agree. The default became 4, and then 3 for the sake of one machine ([scheduling.md](scheduling.md)). Neither 3 nor more than 4
  were measured on separate machines.

## One machine, 40 million facts: 80 JVMs, not the data

`fulwood.json` took twice as long for a storm as `fulwood-small.json`. The files differ in the graph, the nodes and the worker
processes, so those were varied apart: one run each at `05bdbc0`, on 32 vCPUs that ran nothing else.

| Facts, millions | Nodes | Worker processes | Storms, over the floor | Load, s | Worker CPU, s |
| --- | --- | --- | --- | --- | --- |
| 2.5 | 3 | 10 | 1.15-1.17 | 10.5 | |
| 2.5 | 6 | 10 | 1.20-1.26 | 15.3 | 287 |
| 2.5 | 6 | 80 | 2.68-5.80 | 37.3 | 1,412 |
| 40 | 6 | 10 | 1.22-1.33 | 148 | 580 |
| 40 | 6 | 80 | 2.19-2.42 | 243 | |

The worker CPU times are of runs cut to 39 s. Between storms, the 80 workers took 12 cores: 6 in their I/O threads, 3 in their slots and 3 to compile. Each JVM
runs its message path too seldom to have it compiled early. The vCPUs also waited 390 s for the host in the last row, against 7 s in the first.

## 6 servers: worker packets

TCP counters for each connection showed that two thirds of a server's packets under churn were the workers'. Each worker sent a node about 115
messages a second, where its 16 ms batches explain 62. An awaited result flushed the streams of all nodes, and up to a fifth of the
messages carried only a new capacity.

The runs in this and the next section have the `fulwood-small` graph, 6 servers, and 80 workers on 20 machines: two storms, then churn with a third.
The rows of one table ran in turn on the same machines, once each. The lookup p99 of one build varied from 28 to 39 ms between two such runs, so
only the packet counts are established.

| Cumulative change | Packets/s to clients and workers in churn, out and in | Lookup p99 of the run, ms | Plain storms |
| --- | --- | --- | --- |
| None | 10,700 and 8,400 | 48.9 | 1.37, 1.33 |
| An awaited result flushes one stream; the capacity travels with results | 8,300 and 5,500 | 42.6 | 1.34, 1.29 |
| Batches of 24 ms, not 16; leases wait for the flush interval | 5,900 and 4,400 | 35.2 | 1.32, 1.25 |

The gain is partly given back: a shorter round trip shortens the pacing interval, and the barrier then sends more packets. The target of
twice the network's p99 stays out of reach. In a storm a tenth of the lookups are stale, so the p99 is a stale answer's. That takes three round trips, to the
replica, to the leader and for its barrier, and each waits for its batch.

## 6 servers: shards drifted apart under churn

The guess from 48 servers, that each window restarts a chain of paced round trips, does not hold here: the workers were busy throughout. Counting each
second's commits by depth, and printing the head of each shard's lane, showed two losses.

- **Doomed leases.** 9,000 results a second were superseded. The deadline counted a function's compute time, but a lease spends 80 ms in
  the prefetch queue and the network. It also exempted tasks that had waited for an input, which on 6 nodes is most of them.
- **Drift.** Shards on faster nodes got more leases. After 20 s the oldest change in a lane was 6 windows old on one shard and 13 on another. They
  then needed the same input in different windows: input commits rose from 19,000 to 35,000 a second, and their dependents fell from 52,000 to 34,000.

| Cumulative change | Wasted compute, % | Longest stale time, s | Unrelated storm |
| --- | --- | --- | --- |
| The packet changes above | 9.2 | 17.0 | 3.22 |
| The deadline counts the lease's turnaround, for all tasks without a priority | 6.7 | 15.4 | 2.98 |
| A shard ahead of the median pauses its lane (`PeerPositions`) | 5.1 | 17.0 | 3.51 |

**Pausing alone failed.** No watches flow around a deadline, so a window began without positions, and a shard at once started 2,048 tasks, which is five
families. Three clusters then ran side by side with different bounds on the waiting tasks of a shard:

| Waiting tasks | Spread of the lane heads in the first pass | Longest stale time, s | Unrelated storm |
| --- | --- | --- | --- |
| 2,048 or 4 x capacity, and 64 more a tick | 10 families | 14.1 | 2.42 |
| 1,024 or 2 x capacity, and 8 more a tick | 4 | 11.5 | 2.30 |
| 512 or 1 x capacity, and 16 more a tick | 1 | 10.7 | 2.34 |

The bound alone, without pausing but with the new deadline, gave 13.7 s and 2.90. It now applies only to churning lanes, at 768 tasks or one family, since
a plain storm needs a deep pipeline. With 40 million facts, all changes together took churn from 21 s to 10.5 and 11.1 s, and the storm from 2.66 to 2.02
and 2.37. A frontier kept by the root leader was rejected on paper: one stuck shard would have stopped all others.

In 5 of 16 runs on the small graph, before and after these changes, one hold lasted 2 s. The cause was not found.

## 6 servers, 40 million facts: what still misses

Two clusters ran side by side, the second with its workers on 20 machines and a noisier network.

- **Rebuild.** Each of a node's groups had a chunk of 1 MiB in flight, about 10 MiB in front of every lookup. The node now has three chunks of 512 KiB. The rebuild
  takes 63 and 66 s instead of 34. The median second's p99 is 34 and 38 ms, against 31 and 38 before the rebuild. But 16 of 64 and 3 of 68 seconds exceeded twice that,
  most of them from the storm on, while the node probably replayed logs, which no throttle covers.
- **Memory.** A node has 5.3 GB off the heap, which is 265 bytes a replica, and 0.4 GB of live heap in 3.3 GB. With
  `-XX:ZUncommitDelay=20 -XX:ZCollectionIntervalMinor=2`, the second cluster fell from 418 to 338-352 bytes within 100 s of the load, which took 185 s against 177.
  That still misses, the peak is the same, and its cost to the lookup tail could not be told from the network's, so it is not the default.
- **A killed leader: 2.10 and 1.87 times the floor**, against 1.51 with 4 shards a node. A shard now has 2.2 million facts for the new leader's pass, and
  in the first cluster one node seems to have won all three elections. The campaign order was rotated by the group id, and the ids of one node's
  groups have the same parity if the node count is even. It is now rotated by the id divided by that count. On six local nodes the successors then
  split 2 to 1; the storm has not been timed again.
- **The evidence load** takes 30 to 38 s with the root leader's loop 32 to 71% busy. Applying an entry and replicating the next seem to alternate. It was not changed.

## 48 servers, 400 million facts

A trial of only the evidence load, on mostly 2-core machines, found two problems for a twentieth of the full run's cost.

- `LongTable.grow` rehashed both evidence tables at once, on the node loop, on every node at the same revision. At 8 million records, peers
  timed out after 4 s. Tables now grow in staggered partitions, and the full run had 5 elections in all, after the load.
- The benchmark gave up after 90 s "without progress", because some node missed every status poll. It now counts any new record as progress.

The full run's bottlenecks:

- **Evidence load: the root leader's link.** It sends each entry to 47 nodes: 340 MB/s for 90,000 records/s in the trial. The 30 million records
  took 346 s, longer than the 400 million facts. Relays would divide that by their fan-out; they were not built.
- **Storms: the worker pool.** Commits peaked at 930,000 to 970,000/s of the pool's 1,050,000, and background writes take 72,000 of them. The
  measured floor is 1.18 to 1.26x the nominal one, which leaves little below the target of 1.5x.
- **Churn: commits fall to 530,000-750,000/s**, with 3 cores of each server idle. The median server then sends 20,000 packets a second, where the tunnel
  queues, and a worker 8,000 instead of 3,000 to 5,000. The profile of a server shows nothing dominant. An unrelated storm took 8.55x its floor.
  The guess was that each 1 s window restarts a chain of three levels, each of which costs several paced round trips. The sections above found other causes on 6 servers.
- **Idle cost.** With background traffic only, a server uses 4 cores and sends 15,000 packets a second.

The benchmark's own limits are in [history-checker.md](history-checker.md#400-million-facts).

## 48 servers: the packet and churn changes

`fulwood-10x-traffic.json` with churn, and the peak, ran once with each commit on the same machines. The newer commit ran first, on fresh machines.

| | Before (`c030699`) | After (`ca91033`) |
| --- | --- | --- |
| Plain storms, over the floor | 1.71, 1.68, 1.85 | 1.56, 1.53, 1.45 |
| Storm during churn | 13.5 | 4.91 |
| Churn: longest stale time, acknowledgement p99 | 49 s, 1.01 s | 28 s, 1.52 s |
| Commits/s during churn | mostly 300,000-520,000 | 460,000-870,000 |
| Lookup p50 and p99 | 49, 191 ms | 33, 125 ms |
| Initial load | 42.6 s | 48.5 s |
| Peak commits/s | 1,109,000 | 1,293,000 |
| Peak evidence writes/s | 29,000 | 36,200 |

The workers can commit a million facts a second, so under churn they still idle, which they did not on 6 servers. The old guess may hold here, or the bound of 768
waiting tasks may be too low for these round trips. Neither was tested.

## Why commits reach a third of linear

The earlier explanation, small packets between all pairs, is at most part of it. The three shard loops of a node were 50 to 65% busy at every size, but
their time for a commit rose from 25 µs on 3 servers to 39, 47, 53 and 62 µs. The share of input facts without a local replica rises in the same way: 0, 50, 75, 88 and 94%.
A quote has three, and each costs a watch: a request, a check of the closure on both sides, an encoding, and a second start of the task. On 24 servers,
receiving watch messages alone was 27% of the shard loops. So the base of the curve is a special case, and 80% of it needs inputs placed with their dependents,
which hashing keys to shards rules out. The rest of the loops' time is lost at the start and the end of each round. Unequal machines matter little: the busiest of 24 used 14% more than the mean.

Loading the records of watches and of woken tasks in batches, and a queue instead of a heap for hint timeouts, gave 595,000 and 619,000 commits/s on 18
servers, before and after. That is within the noise. Answering watches fell from 15 to 12% of the shard loops. Not tried: one watch message for each node instead of each
shard, since a message between two of 144 shards carries about one watch.

Evidence writes did not fall to the earlier 14,000/s on 48 servers with either commit, nor reach the earlier 70,000/s on 3. Those runs had 4 shards a node, and were not
repeated. With a graph too small to cause repairs, 3 servers took 61,400/s, with the root leader's loop 90% busy, and 48 took 40,400/s, with that loop at 55% and 130 MB/s leaving
the leader. There, 4,096 outstanding writes and 100 ms of paced hops set the rate.

## The lookup curve measured the load generator

| Lookups/s, millions | 3 servers | 6 | 12 | 24 | 48 |
| --- | --- | --- | --- | --- | --- |
| 8 clients x 768 outstanding in each generator | 2.6 | 2.9 | 3.7 | 4.3 | 4.8 |
| 3 clients; 768 for each node, at least 6,144 | 2.1 | 3.5 | 7.0 | 15.8 | 30.3 |

The first row was blamed on the servers. But a client with 768 calls for 48 nodes has 16 for each, and its generator sent 15,000 packets of
200 bytes a second. Twelve servers with 5 generators instead of 20 reached 1.5 million, which is the outstanding calls divided by a latency of 20 ms. So
the servers scale, and small clients of a large cluster pay for a packet every few lookups. A client could send to a third of the nodes, since
each shard has three replicas; that was not tried. The two rows are of different commits, but the lookup path did not change between them.

## The soak

Three runs of 30 minutes had no violation. In the first, resident memory still rose by 14 MiB a minute at the end, over all three nodes, and the live heap
was steady at 300 to 500 MiB a node. The second, with native memory tracking, showed the growth outside the heap: 200 to 280 MiB a node between minutes 10 and 29,
of which the JVM accounted for at most 60. It stopped near minute 23, and in the third run near minute 15. That fits fragmentation of malloc's arenas, which was
not verified. Nothing longer was run.

## The benchmark's own CPU time

In a profile of `--peak` on 500,000 facts, on shared cores, the benchmark's functions and history recording were 6% of a worker process and 4% of a
subscriber. JIT compilation was 35% of each, and the SDK's I/O thread 34%. The history is now encoded into a plain array, a subscriber takes the lock once a
batch, and keys are parsed without a substring. Those gains were not measured. With 10 worker processes, each compiles the same code, and that remains the
largest cost.

## What would break first at 1,000 nodes

These are extrapolations, in the expected order.

1. **The root voters.** The pacing rule gives 150 ms between barrier rounds and 600 ms between root entries, so it turns
   overload into latency that no user would accept. Barriers and entries need a tree of relays: a relay may serve its
   nodes with any round that it starts after their requests arrive.
2. **The root leader's bandwidth.** 2,000 writes/s of 100 bytes are 200 MB/s for 999 copies. The same tree solves it.
3. **All-to-all connections.** Each node would have 6,000 peer connections and send 10,000 heartbeats a second, and
   each worker and client would open 1,000 streams. A worker's smallest capacity, one lease a shard, would be 1,024
   leases. Workers need affinity to a few nodes, and heartbeats need gossip.
4. **Evidence on every node** limits it to one node's memory, a restart reads all of it (69 s with 30 million
   records), and the shard limit of 1,024 leaves one for each node.
5. **One consumer** for all notices. Sharing a subscription already spreads that.
