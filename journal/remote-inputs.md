# Inputs from other nodes

## Problem

With 24 servers and 72 shards, seven of eight input facts have no replica on their reader's node. A storm of 3 million facts reads about 6.5 million such inputs.
A task requested them at its turn, waited, and started a second time. The 64 or more tasks that a tick let wait spread their requests over 71 leaders, so a message had about three inputs.
Each request became a subscription on the owner's shard thread, also for an input that was VALID.

On 24 servers ([`full-traffic-small-data.json`](../experiments/time-breakdown/full-traffic-small-data.json)), loading and resolving tasks and exchanging their inputs had 38% of the shard threads' samples, without the sockets.
A server sent 13,400 packets a second, 47% of its writes came from shard threads, and a packet cost about 110 µs in the machines' tunnel.

**The roofline** is an estimate. An input needs two cache misses on its owner, one to store its copy, two to read that, and about 150 bytes. With overlapping misses that is about 0.5 µs, or 0.14 s and 40 MB for each server and storm.
One request and one reply for each peer and flush interval of 10 ms are 2,300 packets a second.

## Designs

| Design | Verdict |
| --- | --- |
| **Read-ahead** (`InputReadAhead`, `InputFetcher`). A cursor runs 1,000 to 1,500 rows ahead of the tasks of a list, and fills the node's cache of copies with one request for each peer and 512 rows. The receiving I/O thread answers from its replicas. | Chosen. Neither end keeps state or a timer, since every use checks the copy. A stale, late or lost copy leaves its task to the subscription. It needs feature level 1. |
| **Shard messages on the control lane** above 11 nodes, in place of a connection to each shard thread of a peer | Chosen. It batches by pair of nodes, and needs no new message. It adds a hand-off, so smaller clusters keep their connections. The threshold itself was not measured. |
| **A busy connection keeps its flush timer**, on a grid that its thread's connections share (`SendQueue`) | Chosen. A paced write took two wake-ups: the sender's, which only started a timer, and that timer's. |
| A task with a stale input goes to the end of its list while most others can run, so that a slow leader gets no requests ([`postpone.patch`](../experiments/remote-inputs/postpone.patch)) | Rejected. It passes its test in virtual time, but on four nodes it rarely applied, and two runs showed no gain. Most misses come when all inputs are stale. It was not tried on 24 servers. |
| Fetch from a follower, or only within the zone | Not built. A follower lacks the newest commits, which are those that a storm reads. Answering takes about 0.045 cores. |
| No value for an unchanged input | Not built. The worker needs the value, and the reader's record does not have it. |
| A fetch as a task's first wait, before its subscription | Not built. The task would still start twice, and a stale input would cost another round trip. |

## Each change's gain

**Read-ahead.** `experiments/remote-inputs/storms.json` ran on four nodes with 24 shards, 4 ms between nodes, and 8 cores for all processes, beside other work on the machine. Each cell is without; with.
The figures cover the third to fifth storm, of 384,000 facts each. Only the last two pairs are of the same build. No run had a violation.

| Pair | Inputs, as a multiple of the time for validating results | Shard threads, s | Peer I/O, s | All server threads but the compilers, s | Storms, s | With one node at half speed, s |
| --- | --- | --- | --- | --- | --- | --- |
| The previous code; also with the cache's prefetch and without a set for an only listener. 1,000 slots. | 3.6; 2.6 | 54; 47 | 2.6; 5.2 | 93; 87 | 5.8, 4.8, 4.9; 5.7, 4.8, 4.2 | 5.7; 4.5 |
| One build; also with postponed tasks | 2.9; 2.6 | 49; 45 | 2.7; 6.2 | 88; 89 | 7.2, 5.5, 5.2; 5.7, 5.8, 6.0 | 5.3; 6.0 |
| One build; read-ahead alone | 3.2; 2.6 | 55; 45 | 3.4; 6.6 | 94; 91 | 20.4, 15.9, 12.6; 6.8, 6.1, 5.4 | 5.7; 5.9 |
| The same again | 2.6; 2.4 | 53; 47 | 2.9; 6.1 | 91; 92 | 12.9, 11.1, 5.5; 8.2, 5.7, 6.4 | 5.8; 5.8 |

It takes 9 to 17% off the shard threads, and moves up to four fifths of that to the I/O threads. **The total CPU time hardly changes, and the storms' times vary too much to show a gain.** The long storms overlapped, because the first two had run on cold compilers.
That also happened with read-ahead, in other runs for up to 27 s. The change to the listeners was not measured alone.

In virtual time, on seed 55017 at scale 0.25, `stream` is unchanged, and the storms of `deep` take 867 and 828 ms, against 854 and 830 without read-ahead. Neither has long lists with remote inputs.
Few seeds of the simulation have those either. With every stale fact in a list, and batches from one row, 300 seeds passed with 323 replies to fetches.

**The connections.** These are single runs of `steady.json` on six nodes, over 21 s, with the flush interval forced to 10 ms. The packets include the clients' and the barriers'.

| Shard messages | Shard and peer I/O threads, s | Waking other threads, s | Packets |
| --- | --- | --- | --- |
| On a connection to each shard thread | 32.5 | 1.4 | 466,000 |
| On the control lane | 35.6 | 2.5 | 425,000 |
| The same, and busy connections keep their timer | 31.2 | 1.4 | 458,000 |

So the control lane costs CPU time where packets are cheap, and the timer recovers it. The timer may also send more packets, since a late flush no longer delays the next one. On eight nodes, one pair of runs with storms had 342,000 packets without the control lane, and 255,000 with it.

**On 24 servers** there is one run of each build, and each build has other changes too. The first row is the sum of the methods that load tasks, resolve their inputs, and exchange those, on any thread.

| Mean server | Before | With read-ahead | Also on the control lane |
| --- | --- | --- | --- |
| Inputs, cores | 0.47 | 0.45 | 0.38 |
| The same, as a multiple of the time for validating results | 4.6 | 4.0 | 3.6 |
| Of it, subscriptions, cores | 0.27 | 0.19 | 0.16 |
| Shard threads; peer I/O threads, cores | 1.24; 0.08 | 1.21; 0.20 | 0.92; 0.32 |
| Packets/s | 13,400 | 12,800 | 10,900 |
| Stolen, % | 15 | 19 | 7 |

**A cost: fenced leases.** Up to 354,000 of 2.3 million runs were fenced in runs with 500 slots in a worker process. Those processes lacked CPU time, held over 100,000 leases, and paused for 0.5 to 0.8 s to collect.
The limit of waits for each tick had also limited their leases, as it never did where inputs are local. The previous code had at most 27,000, so read-ahead may add to that overload. With 200 slots in a process it did not: 2,000 and 54,000, against 80,000 and 46,000 without it. On 24 servers, with 50 slots in a process, 46,000 of 22.5 million were.

**The roofline is missed by far.** By the profile and an estimated count, a fetched input costs about 5 µs: half on its owner, and half to find and store it. Subscriptions also keep over half of their cost, because a stale input needs one.
That applies to the steady writes, whose inputs and readers go stale together, to the start of each level, and to the inputs of slow leaders. Their shares were not separated. What is left is 0.38 of a server's 3.7 busy cores.

## One slow leader does not block other work

Every server has facts that read the slow server's, so none can *finish* level 2 before the slowest has finished level 1. With one slow server, 12% of the quotes are its own or read its facts, which also explains the late 90th percentile.
The question was whether the waiting tasks stop others. In `InputReadAheadTest`, 1,000 of a shard's 2,000 quotes wait for a stopped node. The other 1,000 commit in this virtual time:

| Window, in tasks | 100,000 | 2,000 | 200 |
| --- | --- | --- | --- |
| Time, ms | 316 | 629 | 6,470 |

A full window does block, because a wait without a status stays in it for 250 ms. But a server of the target has a window of over 400,000 for each shard, which holds the waits of all 42,000 facts that a storm has there. So nothing was changed.

**A change of leader** restarts the sessions when its heartbeat arrives. `InputDeliveryTest` shows that a wait has resumed within 100 ms of either leader's election. Fetches have no session.

## Wrong guesses

- **That messages were the main cost.** With batches of a hundred, the first version saved only half of the subscriptions' time, and spent most of that on cache misses in the cache of copies.
- **That its prefetch worked.** `NativeMemory.retainLoad` compared the loaded value with a 64-bit constant. No byte can equal that, so the compiler could drop the load, also in `InputList.prefetch`.
  The constant is now a variable. With the prefetch and larger pages, reading copies fell from 480 to 123 samples, and prefetching inputs rose from 99 to 162, in single runs.
