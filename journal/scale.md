# Scale: the bottleneck at each size

All runs are on the virtual machines of [docs/scaling.md](../docs/scaling.md). Most comparisons are one run of each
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
The leader now keeps at most 8 MiB of copies in flight. That was tried at 48 servers only with 187,500 records.

The benchmark's coordinator was a bottleneck too: forwarding each notice to 24 load generators took 287 MB/s. It now
picks two of them. The published 48-server storms predate both changes.

What remains is all-to-all traffic. Each of 48 servers exchanges watches with 47 others and leases with 80 workers, so
a packet carries little, and the curve flattens. Not tried: giving each worker a few nodes at a time.

## Open at 6 servers

- **A new shard leader scans its shard before it knows what is stale.** With 1.7 million facts a shard, a storm during
  which a node was killed took 18 s, although the reported stale count was back to normal after 3 s. With 3.3 million
  it took 30 s, and the new leader reported `is_scanning` for 27 s of them. The scan was not profiled. It could check
  staleness first and build the reverse index in a second pass, or followers could keep that index, at three times its memory.
- **Memory and disk miss their targets.** A snapshot has about 145 bytes a fact. The log adds more than that again, and
  the heap 3 GiB a node.
- **A rebuild raises the lookup p99** from about 30 ms to 60-250 ms. Snapshots share the tunnel with lookups, and
  200 MiB/s is no limit on this network. A lower rate was not tried.

## What would break first at 1,000 nodes

These are extrapolations, in the expected order.

1. **The root voters.** The pacing rule gives 150 ms between barrier rounds and 600 ms between root entries, so it turns
   overload into latency that no user would accept. Barriers and entries need a tree of relays: a relay may serve its
   nodes with any round that it starts after their requests arrive.
2. **The root leader's bandwidth.** 2,000 writes/s of 100 bytes are 200 MB/s for 999 copies. The same tree solves it.
3. **All-to-all connections.** Each node would have 6,000 peer connections and send 10,000 heartbeats a second, and
   each worker and client would open 1,000 streams. A worker's smallest capacity, one lease a shard, would be 2,000
   leases. Workers need affinity to a few nodes, and heartbeats need gossip.
4. **Evidence on every node** limits it to one node's memory, and the shard limit of 1,024 leaves one for each node.
5. **One consumer** for all notices. Sharing a subscription already spreads that.
