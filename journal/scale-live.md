# Running `fulwood-10x-live.json`

The full size ran once, with every answer right and nearly every speed target missed. [The run](#the-full-size) and [where its time goes](#where-the-time-goes) follow the preparation.
[evidence-path.md](evidence-path.md#design-for-400-million-records-and-1000-nodes) has the design for 400 million evidence records and 1,000 nodes.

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
7. **Does a server with the target's data restart within 45 s on the released code?** The restart was rewritten after the full-size run, and measured only with less data and without traffic.
   The quarter gives each server the same data and writes, so six servers of 8 cores and 32 cores of clients answer it.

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
| One SDK client sent all writes. Its window of 4,096 ended near 45,000 a second, and its backlog also made the storms time out. | A busy family has its own clients, selected by key. The runs below had one for each 25,000 writes/s, and the default is now twice as many. |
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

In the second run, lookups had a p50 of 34 ms and a p99 of 230 ms. A storm took 3.2x with paused workers, 4.7x with the root leader killed, 2.4x with a zone lost and 8.8x during churn.
One worker had no commit on some shard for 6.7 s after the leader's kill. That run preceded `9301793f`, which lifts a limit on input waits under steady writes, so its storms and its churn may be worse than the present code's.

**The first run lost half of its shards for 180 s.** The workload kills the root leader at 111 s for 10 s, and a zone at 161 s. The first node had not opened its shards by then, so they had one replica left.
When it had, no takeover was granted, because the zone's nodes were starting and sent heartbeats. That part is fixed. In the second run the zone was that of the first node, so nothing overlapped.

## The full size

One run at `c341f498`, with `--check-on-workers --warmup 8 --load-generators 8`. [docs/scaling.md](../docs/scaling.md) has the figures.
The workers had 20 machines of 4 cores and the load generators 8; the two subscribers and the coordinator had one of 8 cores each.
It checked 1,658,993,444 operations, 10 million of them constrained lookups, and found no violation. All 963 million notices arrived.

| Phase | s | Note |
| --- | --- | --- |
| Load | 876 | The servers used 4 of their 8 cores for the facts, and 1.6 for the evidence. |
| Traffic, and the wait for the restarted zone | 296 | |
| Final read | 65 | The servers are free after it. |
| Distributing the history; the check | 48; 117 | Each subscriber had written about 11 GB. |
| Report | 340 | Only the coordinator is needed. It maps 12 GB of samples, and scans the lookups six times for each storm. Its heap of 24 GiB left too little page cache. |

The benchmark needed no change. The clients were oversized: a load machine used 0.9 of its 4 cores, a subscriber 0.8 of 8 and a worker machine 1.7 of 4.

**The machines were poor.** The hosts took a mean of 0.9 cores from each server during the traffic, and 3 to 5 cores from two to four servers at a time. A TCP echo between idle processes had a p50 of 3.7 ms
and a p99 of 38 ms, against 13 ms in the quarter's run. No run separates that from the cluster's size, so the figures bound the product only from below.

## Where the time goes

| Measure | Roofline | Measured | The limit |
| --- | --- | --- | --- |
| Storm | 2.86 s of computation. The steady writes take about an eighth of the slots and sleeps overshoot by 0.6 ms, so about 3.8 s. | Half of the facts in 3 to 5 s, 90% in 7 to 13 s, the last in 18 to 54 s | The slowest leader |
| Single writes | 264,000/s, on a quiet machine without facts | 66,000/s | The root leader's thread, and 16,384 admitted writes at 250 ms |
| Evidence load | 569,000 records/s on that machine | 195,000/s | The root window of 1.7 MB. The leader's thread was 48% busy, and each voter sent 45 to 57 MB/s. |
| Fact load | About 1.2 million/s, if the servers had used all their cores | 610,000/s | All defines pause while any shard has 200,000 stale facts. |
| Lookup | Two or three round trips: 10 ms | p50 of 60 ms; a p99 of 110 to 210 ms between storms | Not isolated. A barrier waits until its node has applied the newest root entries, and about 30 arrived each second. |
| Restart | 12 GB of files and 20 GiB of first accesses to memory | 63 to 105 s for the eight nodes | Root snapshot 20 to 30 s, root log and catch-up 35 to 75 s, shards 7 to 14 s |

**A storm ends with its slowest leader.** The facts are spread evenly, so each of the 24 leaders has 125,000. A server that kept its cores repaired them in 4.5 s, at 30,000 a second with its loops under half busy.
One that lost 3.6 cores to its host made 12,000 a second. The steady writes need about 6,000 of those, and the next storm came after 10 s, so its backlog grew, and the rest of each storm competed with the next.
The first three therefore took 16 to 19 times the floor, and the later ones, which had faults but were further apart, 6 to 11 times.

Such a node notices that it is slow, and hands over its leaderships, which happened 68 times. But the three shards of a node have the same two other replicas, so one neighbor then leads five or six shards,
and needed 9 s with 6 of its 8 cores busy. A shard leadership costs CPU time only on its leader, and nothing moves it according to the backlog.

**The profile is flat.** In the shard loops of a server under traffic, starting repairs takes 20%, the search for the dependents of 100,000 changed keys a second about 20%, remote inputs 18%, results 9% and sockets 12%.
No method has over 5%. The search runs on all nine replicas and is bound by cache misses. The JVM used 3.4 to 4 cores, and the tunnel and the kernel about 1.5 more.

**A storm's write waits behind the steady writes.** One was acknowledged after 8.4 s, and the one during churn timed out. All writes share one queue at the node, with no priority for the rare ones.

## Smaller root entries gain nothing

The leader's thread was only 60 to 70% busy in the full-size run, and committed about 30 entries a second, probably half of them reserved indexes. So the 16,384 admitted writes traveled as two entries,
whose transfer, sync and apply could not overlap. The guess was that entries of 128 KiB, with only the byte window limiting their number, would raise the rate and shorten the barriers.

`experiments/evidence/write-overload.json` offers 125,000 writes a second to six servers. The variants of `entry-size.patch` ran in turn on the same machines, at `31e78f3d`. No run had a violation.

| Variant | Writes/s that succeeded | Lookup p50, ms | Lookup p99, ms |
| --- | --- | --- | --- |
| Unchanged | 97,700; 85,200; 105,500 | 17; 11; 13 | 122; 82; 100 |
| Entries of 128 KiB | 107,200; 80,100; 91,000 | 11; 17; 25 | 62; 164; 163 |
| The same, and 32,768 admitted writes | 87,500; 85,800; 83,200 | 10; 11; 11 | 54; 57; 80 |

**The guess was wrong, at least on six servers**, and the first round alone would have confirmed it. The leader's thread was 80 to 94% busy in the seven runs that profiled it, at about 9 µs a write: a third to apply, a third to admit and
answer the writes of its own clients, a sixth to build the entry, and a tenth to order them. Much of that is cache misses on messages that another thread has parsed.
A larger window lowers the rate, because writes then outlast the 250 ms after which they are scanned and sent again. Its shorter lookups are unexplained. Neither variant was adopted.

## Peak commits and the fleet

Single runs at `c341f498` on the machines of the full-size run, without a violation. The peak runs are those of the [scaling curve](scale-runs.md#scaling-curve), with phases of 8 s and two worker processes on each machine of 4 cores.

| Servers | Commits/s | Of linear | Server CPU time a commit | Elections |
| --- | --- | --- | --- | --- |
| 6 | 244,500 | | 72 µs | 0 |
| 24 | 470,300 | 48% | 138 µs | 18 |

On 24 servers, one round filled the phase. Its first 4 s made 700,000 commits a second, and the last 3 s waited for four servers that had lost about 3 cores each. With six servers, half of a fact's inputs are on
its own node, and with 24 an eighth. The lookup phases were limited by their few load generators.

The fleet's runs are limited by packets. With 2,000 clients, each of the three servers sent 18,000 to 21,000 a second, and the p99 of the TCP echo itself was 1.1 s. On nine servers they sent 12,000 to 20,000, with an echo p99 of 38 ms.

## The quarter on the released code

One run at `b44eba4f` answers question 7. It checked 466,920,674 operations without a violation, and [docs/scaling.md](../docs/scaling.md) has its figures. The hosts took up to 4.4 cores from a server,
and the echo had a p99 of 33 ms, against 13 ms in the run at `ecad8647`. So its worse stock writes (56,000 a second against 79,000) and storms cannot be assigned to the code or to the machines.

**The restart takes 43 s for the root leader and 46 s for a zone of two**, where it took 65 and 97 s. Fewer writes succeeded, though, so there was less to catch up with.

**The next limit is the index.** The killed root leader was ready at 166 s, five seconds after another zone had failed. Some shards had only one replica for that time, which fits the commit gap of 6.2 s.
Lookups continued, and none was refused. The node then led four shards while it built the reverse indexes of nine. For those four that took until 248 s, which is 14 s for each million facts of a shard, against 2.5 s on an idle machine.
Its shard loops used 3 to 4.7 cores, 55 to 80% of that in `ReplicaIndex.checkFacts`. A leader finds a stale fact only when the build reaches it, so the storms of 160, 175 and 230 s all ended at 248 s.
Meanwhile the backlog metric showed only the facts that had been found.

The full-size run and the second quarter missed this, because both of their faults hit one zone.

## What is left

None of these was built. They are in the order of their expected gain.

1. **Move repair work by backlog.** A leadership should go to the replica with the most idle CPU time, and a node's shards should have more than two neighbors. Smaller shards would let the load split finer.
2. **Keep the root leader's thread for ordering.** The receiving thread can encode a batch of writes once, so that the leader handles bytes and hashes, as the followers now do when they apply.
3. **Search for dependents in batches with prefetches**, or only on the leader, with followers replaying its result.
4. **A restart that does not wait for the evidence.** Shards could vote before the root has caught up. That needs the current layout from a peer, and a rule that such a replica does not lead.
5. **A leader without an index should first scan for stale facts**, without building postings, which are three fifths of the build's time. Or the snapshot could hold the index.
6. **A queue for each client's writes**, so that a rare write does not wait behind a backlog.

Not run: the rebuild of an empty node at this size.
