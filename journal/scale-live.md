# Preparing `fulwood-10x-live.json`

## Questions for separate machines

1. **Does the new Raft lose an acknowledged write when the power fails?** SIGKILL keeps the page cache, so no run on one machine can find a missing sync.
   Three servers of 2 cores and one client are the smallest set.
2. **Does a server of 8 cores, 32 GiB of memory and 32 GiB of disk carry its share of the target?** That is 51 million replicas, 40 million records and all
   102,000 writes a second. Six such servers need 192 GiB and 48 cores, which one machine does not have.
3. **Can one root leader feed 24 servers with 100,000 writes a second, and survive a zone?** The limit is the machines' links and round trips, and 24 JVMs overload one machine.
   A small graph on 24 servers of 4 cores shows it. The leader then lacked CPU time, so a last run gives the five voters the 8 cores of the target.
4. **What do the servers of `fulwood-fleet.json` achieve when its 600 clients do not share their cores?**
5. **Does the full `fulwood-10x-live.json` run with every answer right, and where does its time go?** Its 1.23 billion replicas need about 480 GiB, and the target names 24 servers of 8 cores.
   The clients get 136 cores, about four times those of the quarter. The same machines then answer two short questions: do peak commits grow linearly from 6 to 24 servers,
   and does the fleet hold on 9 servers, and with 1,000 workers and 2,000 clients?
6. **Do smaller root entries raise the write rate and shorten barriers under a backlog?** The gain would come from overlapping the transfers, syncs and applies of different machines, and loopback has
   no transfer time. Five voters and one learner of 8 cores, with 20 cores of clients, are the smallest cluster with the target's root group.

## Power loss

`machine-faults.json` ran at `4627add6` on three servers of 2 cores with `--snapshot-log-bytes 1048576`. Each server lost power once by itself, the root leader first. Then all three
lost it together four times, the last three with their disks limited to 600 operations a second, so that more writes were unsynced. The run converged, with 4,342,020 operations checked and no violation.
These servers were overloaded throughout, so the run says nothing about speed.

## What the benchmark lacked

Found by reading, before any large run.

| Problem | Change |
| --- | --- |
| Faults on other machines were skipped. Injected from outside, they gave no gaps, no `rejoin_ms` and no notice time outside faults, and a killed worker could not rejoin. | Agents with four fixed actions: `bench join` and `bench node`. |
| Every write went to every checker partition: 24.5 million writes, 80 times. That is about 70 GB from the coordinator, and gigabytes of heap in each worker. | A record that only leaf facts read goes to their partition alone. The first write of each revision still goes to all, because it bounds what a later read may return. |
| The report sorted all writes once for each storm. | Only a graph with `switch_on` needs that. |
| Each revision was announced to 14 processes. | At most 200 a second are. |
| One SDK client sent all writes. Its window of 4,096 ended near 45,000 a second, and its backlog also made the storms time out. | A busy family has its own clients, selected by key. The runs below had one for each 25,000 writes/s, and the default is now twice as many, **which has not run on separate machines**. |
| `max_stale_ms` was 163 s in a churn that recovered after 20 s. A fact's last repair was seen before the last acknowledgement, so the time to its next, unrelated commit counted. | A gap ends with the recovery at the latest. |

The last two rows were found by the runs. At a quarter of the size, the final read takes 50 s, distributing the history 43 s, the check 110 s, and the report 80 s. Only the last grows with the cluster.

## Memory: the load would have been refused

One node with 51 million replicas and 40 million records ran on 4 shared cores at `4627add6`. It took 239 bytes a replica, 145 a record, 20.5 GB of memory and 11 GB of disk.
That fits 32 GiB, but the admission rule would not have allowed it, by arithmetic:

| GiB | Before | Now |
| --- | --- | --- |
| Tables | 16.8 | The same, less the savings in the index and the evidence table |
| Reserve for a storm of all facts | 5.7 | At most 1. The search for stale facts now pauses when rows do not fit. |
| Growth after a recovery | 2.2 | 2.2 |
| Limit: 75% of what the heap's reserve leaves | 18.7, with 6 for the heap | 20.2, with 4 while the live heap is small |

Both runs on six servers then loaded without a refusal. Little is left: the target has perhaps 15% of headroom, which was not measured.

## The root leader's link

A single write takes about 100 bytes in the log, so 23 copies of 102,000 a second are 230 MB/s. Earlier runs lost their connections at 160 MB/s. Entries below 16 KiB also went through the feed, from every voter.

| Option | Verdict |
| --- | --- |
| Compression | Not built. The values are random, and the gain is a constant. |
| A multicast in the transport | Not built. The requests of different learners have different bounds, so the relay would have to understand them. |
| Voters forward uncommitted entries | Not built. It saves a hop, but a forwarded entry would bypass the fence around a replaced leader process. |
| **Voters forward committed entries from their own logs** (`Forwarding`) | Chosen. The leader keeps each learner's state, and sends a short order in place of the entries. A loss is found by the usual probe, and the leader then serves that learner for 2 s. |

The feed now leaves small entries to the log while they fill two learner batches in 10 ms. The old code did not run on 24 machines, so the gain is the count of copies: 4 in place of 23.
These are single runs of `root-fan-out.json`, each on other machines. The first three were 70 s long, and lost a zone. None had a violation.

| Cumulative change | Cores of a voter | Bulk load, records/s | Single writes/s | Leader, MB/s |
| --- | --- | --- | --- | --- |
| Forwarding | 4 | 108,000 | 59,000 | 33 |
| None: an edit had failed unnoticed | 4 | 90,000 | 51,000 | 21 |
| The root window is divided by 5 copies, not by 23 | 4 | 154,000 | 49,000 | 28 |
| `PendingWrites` scans only the writes that are due | 8 | 160,000 | 100,200, all that were sent | 35 |

**Wrong guess:** both loads moved 5 MB/s, so I blamed the root window for both. It limited only the bulk load. Single writes lacked CPU time on the leader, whose loop was 64% busy beside the
tunnel and the collector. The scan of pending writes was 12 to 15% of that loop; its gain was not measured apart from the cores. Nor was that of doubling the window of admitted writes to 16,384.

The simulation draws at most six founding nodes, so **its seeds do not reach forwarding**; `ForwardingTest` and `RandomScheduleTest` do. With the node counts in `ClusterSettings` changed to 7, 8, 11 and 12,
398 of the 400 seeds from 700001 passed. In 700100 and 700250, the final lookups were not answered within the harness's 30 ms, and both passed with a longer wait. [Default seeds now reach forwarding](raft-gate.md#the-seeds-that-had-stayed-open), and that entry has the cause.

## A quarter of the target on six servers

| One run each | Near `970b8d8b` | `ecad8647` |
| --- | --- | --- |
| Load of the evidence; of the facts, s | 284; 618 | 154; 421 |
| Writes/s that succeeded, of 102,000 | 24,000, from one client | 81,000 |
| Plain storms | 2.4x; most were never sent | 1.6-1.9x |
| Restart of a node | 150 s and more | 65 and 97 s |
| Refused lookups | 4.5% | None |
| Operations checked, without a violation | 434 million | 475 million |

[docs/scaling.md](../docs/scaling.md) has the second run. It preceded `9301793f`, which lifts a limit on input waits under steady writes, so its storms and its churn may be worse than the present code's.

**The first run lost half of its shards for 180 s.** The workload kills the root leader at 111 s for 10 s, and a zone at 161 s. The first node had not opened its shards by then, so they had one replica left.
When it had, no takeover was granted, because the zone's nodes were starting and sent heartbeats. That part is fixed. In the second run the zone was that of the first node, so nothing overlapped.

## What is left, in the order of risk

1. **The restart is serial**, and takes 65 to 97 s where the workload leaves 40. Unless the two faults hit one zone, expect 9 of 72 shards to be unavailable for 25 to 60 s.

   | Step | s | Next step |
   | --- | --- | --- |
   | Root snapshot, on one thread | 20-25 | Insert by partition on several threads. A third is the first access to memory. |
   | Root log, and catching up with 100,000 writes/s | 30-45 | Apply in parallel while nobody reads, or snapshot more often. |
   | Shard snapshots, in parallel | 12-15 | Read them during the first two steps. Replicas may open only after a barrier, but loading a verified file needs none. |
   | Shard logs | 5-10 | |

   Only a design in which the shards vote before the root has caught up makes this time independent of the evidence. It needs the current layout from a peer, and a rule that such a replica does not lead.
2. **Writes have no headroom.** The server admits 16,384 at once, so 100,000 a second need a latency below 160 ms. Log syncs took 0.1 to 1.2 s on some nodes, probably beside snapshots, and the backlog then reached the clients' timeout.
3. **Churn:** writes were held for up to 9 s, and an unrelated storm took 8.8 times its floor. After the root leader's kill, one worker had no commit on some shard for 6.7 s. Neither was analyzed.
4. **The load** will take 4 minutes for the evidence and at least 7 for the facts. The servers were half idle: the busiest shard loop of one used 40% of a core.
5. **Leaderships move without a fault**, 13 to 72 times in a load. Each logged cause was a slow response or disk, on machines that lost CPU time to their hosts.

Not run: peak commits on 6 and 24 servers, the fleet on 9 nodes or with 2,000 clients, and the rebuild of an empty node at this size.
