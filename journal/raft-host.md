# The production host of the Raft core

## Problem

With SOFAJRaft, a small log entry took 31 context switches, and each replica had its own threads. The new core has no threads or I/O,
so it needs a host with real files and sockets. `RaftHost` is that host, and the only implementation.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Files | Those of 0.5.0 | No migration. `RaftHostTest` opens files that 0.5.0 wrote in the middle of a change of voters. |
| Writes | One queue for each log, on 16 shared threads, and one more for the root group | Slow disks overlap syncs, and barriers must not wait behind shards. |
| Messages | Fixed-width fields with a CRC32C. Entries, their replies and commit notices go to the group's thread. | A commit needs no hand-off but the one to the disk. |
| Liveness | One monitor for each node | Idle groups need few heartbeats. Those wait for a multiple of 50 ms, and so share their wake-ups. |
| Catch-up | The committed entries in flight to a member, and the applied ones in the cache, take at most 1/32 of the heap divided by the node's replicas, or 1 MiB. | As in [0.5.0](bugs/catch-up-of-large-values-exhausts-heap.md), now on every heap. Uncommitted entries have a window of 9 MiB. |
| Snapshots | The resumable download of 0.5.0, three at a time and one for the root group. An early snapshot starts only while no other is being written. | It needs no loop. |
| Restarts | The interval of a shard's queries grows with the node's replicas. | [Many shards](bugs/many-shards-never-ready.md) would otherwise flood the peers. |

The pool sizes are guesses.

## Measurements

A quiet machine with 32 cores, three alternating runs, and commits that differ only in the implementation. `run.py` gives two windows for each run. SOFAJRaft's benchmark node had one thread
for each state machine, and the core's has the server's loops, before they paced their polls.

| Measure | SOFAJRaft | Core | Target |
| --- | --- | --- | --- |
| `experiments/raft/run.py 9 350 150/s`: CPU time of an entry, µs | 1,082-1,238 | 879-950 | 550, missed |
| Its context switches | 30.5-31.5 | 22.3-22.6 | |
| Its commit p50, ms | 0.81-0.95 | 0.74-0.82 | 0.6, missed |
| `fulwood-small.json --duration 34`: server CPU time with the load, s | 588, 572, 555 | 531, 517, 496 | |
| Its lookup p99, ms | 20.9, 25.0, 13.3 | 12.0, 11.8, 8.0 | |
| Its stale-hit p99, ms | 234, 243, 194 | **257, 228, 255** | |
| `run.py 1024 350 0`: cores of an idle node | not run | 0.11-0.13 | 0.1 |

The commits before and after the switch were compared in the same way, with that graph for 19 s, storms at 1 and 7 s, and a SIGKILL of the root leader at 8 s. No run had a violation or a refused lookup.

| Measure | SOFAJRaft | Core |
| --- | --- | --- |
| Gap of lookups, ms | 47, 28, 30 | 39, 23, 38 |
| Gap of writes, ms | 136, 230, 124 | 150, 101, 210 |
| Gap of commits, ms | 303, 326, 290 | 241, 266, 289 |
| Lookup p99, ms | 29, 37, 32 | 21, 21, 25 |
| Stale-hit p99 of the first storm, ms | 420, 349, 427 | 377, 360, 350 |
| Server CPU time with the load, s | 489, 440, 436 | 402, 391, 388 |

Peak rates, slow syncs, long round trips, TLS and a node with 2 cores were not compared.

On 4 cores of a shared machine, one run each: aligning the idle heartbeats took that node from 0.08-0.10 to 0.06-0.07 cores, and 445 of its groups had a new leader 0.26 s after a SIGKILL.

## Where an entry's time goes

The disk threads take 400 to 440 µs and 12 switches, and the loops 410 to 450 µs and 9 switches. The core itself takes 2 µs.

- Four fifths of a disk thread's samples are in system calls. Each of the three syncs waits three times: for the data, the inode and the cache flush. This ext4 has no journal, so a new modification time makes
  every sync write the inode, which is 30% of it. [No other method of writing](raft-entry-cost.md) gains here.
- Half of a loop's samples are in system calls: socket writes and waits. An entry wakes the leader's loop for the request, its sync and two replies, and each follower's for the entry, its sync and a share of the commit notices.

So the copies of an entry's 350 bytes do not matter, and the target needs fewer syncs or fewer wake-ups. None of these was built:

| Option | Estimate |
| --- | --- |
| One log for the node | A node gets an entry every 0.75 ms, and a sync takes about 0.3 ms, so few would share one. |
| The leader's sync wakes its loop only if a reply is waiting | One wake-up in eight |
| A follower's disk thread sends the reply | Two wake-ups in eight, and their latency. Netty writes only on a connection's loop, so it needs separate sockets. |
| The third replica gets batches, as a learner does | A third of everything. Its lookups would be forwarded more often, and a slow second replica would delay every commit. |

## The tests of the adapter

Tests that held SOFAJRaft's frames now hold the core's messages. Three tests of recovery epochs blocked the state machine's executor, which is now the replica's own loop, so they block the epoch's snapshot write.
A leader no longer limits the number of small requests, so that row of `LaggingMemberTest` is gone. Running them on the core found no fault in it. Reading them found five things that the host lacked:
the status text for `damaged/`, the check of a target's members, early snapshots, the bound on catch-up bytes, and slower queries with many replicas.

Later, two of 45 seeds of `ConvergenceTest` stalled with one deaf node, and `LargeFrameLossTest` stalled in another process in the same minute. That looked like a fault of the core. All test clusters had one cluster id, and
one had bound the port of the other's unstarted node, so they fenced each other's processes. Two clusters that share such a port reproduce the stall, unless their ids differ, as they now do.
