# Scheduling

This page describes the engine up to 0.3.0. [repair-engine.md](repair-engine.md) describes its replacement.

## Problem

Repairs must run inputs first, serve waiting lookups first, and not queue a small change behind a storm.

## Decision

Each changed key has a lane, ordered by the depth stored in each record, and lanes take turns. A task's inputs
are read only when a worker has capacity, so most are VALID by then and need no watch.

## What failed

**Running ahead.** When all eight rates changed, or 180,000 records at once, peak commits fell to 134,000 a second.
Dependents are found in hash order, so deep tasks started before their inputs were queued. A watch only moved an
input to the head of its own lane, one of thousands. The waits timed out after 1 s, the tasks ran, were parked and
sent cycle probes. In the profile, timers and watch messages took more than two thirds of the shard threads.

Three changes went in together: tasks that others wait for go ahead of all lanes; a lane that is still being filled
starts only its lowest depth; and the number of waiting tasks is bounded. With the prefetch of
[staleness-detection.md](staleness-detection.md) and another collector, the same run reached 216,000 a second, and
the backlog of the write phase drained in about 14 s instead of 45.

**Visiting every lane on each tick** for the repair report took 12% of the shard threads under a backlog. A report
now covers the 128 keys that changed last.

Unless stated, each figure below is one run on 32 vCPUs with the `fulwood-small` graph: two storms, then churn with a third storm.
Runs on a busy machine moved every figure more than the changes did, so small differences mean nothing.

## Churn

A lane went by depth, so each window first repaired all 50,000 inputs again, and the longest stale time was 12.3 to 12.9 s.

| Design | Shards | Longest stale time, s | Unrelated storm, over its floor |
| --- | --- | --- | --- |
| By depth; one turn in eight deepest first | 12 | 15.9 | 2.98 |
| Deepest first, sorted by first input; one turn in eight lowest first | 12, 6 | 16.9, 13.0 | 3.30, 1.89 |
| By depth, with the first bug below fixed | 12 | 14.8 | 4.50 |
| **By change, then depth, then first input** | 12, 9, 6 | 11.3, 9.3, 9.2 | 2.45, 2.04, 2.01 |

The second design failed, probably because its reserved turns alone repaired most inputs in every window. The last one needs no sort
and no special case: the facts that one change made stale again are the previous window's, inputs and dependents alike, and 32 buckets of
the first input's hash keep the shards on the same families. Its runs also include the shared messages below, and churn for 21 s, not 25.

- **A storm was taken for churn** if a lookup created a task in its lane before the leader had processed the change. That shard's lane
  then yielded its turns. It was found by reading, as a cause of the unrelated storm's occasional 3 to 3.5 times the floor. The third row
  shows that it was not the only cause.
- **Two facts held up a storm.** One run in three still took 8 to 10 s instead of 5, which is the time of a whole pass over the churning
  lane. The reverse index stores 32 bits of a fact's hash, and a candidate got the lane of the change that found it. Listing the hashes showed
  two facts of the storm that share those bits and their shard with a dependent of the churning rate, which is searched every second. A new
  task now gets the lane of a key that really changed. The cause is inferred from these collisions and the duration; no run traced such a task.
- **The reserved turn never found a worker** while waiting lookups kept arriving, because awaited leases fill a worker to twice its
  capacity. A scenario test got 0 of 30 expected repairs.

### Pauses that idled the workers

The pause that keeps shards in step ([scale.md](scale.md#6-servers-shards-drifted-apart-under-churn)) compared a shard's present position with
positions that its peers had sent up to 80 ms earlier. After the first pass a family is about 16 ms of work, so every shard was ahead of the median.
The report's timeline showed it. The wrong guess was the margin around the deadline. Churn for 25 s, with a storm after 10 s:

| Design | Commits in each second, thousands | Longest stale time, s | Unrelated storm, s |
| --- | --- | --- | --- |
| Before | 48-98 | 9.9 | 5.1 |
| No margin | 48-98 | 10.0 | 5.3 |
| No pause, and no bound on waiting tasks | 93-99 | 10.1 | 6.3 |
| The shard's position at the start of the sampling interval | 93-99 | 9.2 | 5.8 |
| **The same, with each depth 4 families behind its inputs instead of all 32** | 91-99 | 8.9 | 5.5 |
| The same, with 2 families | 91-99 | 8.9 | 5.4 |

The unrelated storm had used the idle slots, and is 7% slower. The change was not timed on separate machines, where the workers also idled under churn.

## Waiting lookups

A worker with one slot prefetches up to 64 ms of leases, and a lookup often waits for an input that is already among them. A `Promotion`
now moves that lease to the front, and an awaited lease goes to the one of eight workers that was heard last, which is the least likely to be
inside a long function. Together, with 12 shards, the stale-hit p99 of the first storm, the second, and churn went from 365, 98 and 328 ms to
306, 96 and 170. The earlier run waited seven times as long for the host, so the gain is not established.

With 10 worker processes that sample is one worker, so a paused one kept getting awaited leases until it lost them after 500 ms. A worker
that holds a lease and has been silent for 30 ms no longer counts toward the sample. In a storm with 10% of the workers paused, the stale-hit p99 fell
from 539-548 ms to 49-62 ms in five runs, and was 103 and 114 ms in two on a machine that had just started.

## Results under overload

Results used to queue in the shard's loop, ahead of lookups and applied entries. They now wait in their own queue, and awaited ones go
first. The first version reordered the batches of one stream, and the simulation failed within 13 seeds: a commit overtook the release of
its lease. This was not timed by itself. `wide-pool`'s stale-hit p99 was 725 to 967 ms before it and the changes above, and 371 to 980 after.

To keep that order, an awaited result took all earlier batches of its stream with it, which is a tenth of the queue with 10 workers. A result that was
queued before its lookup arrived did not move at all. Probes that logged each stage above 20 ms showed it: in a `wide-pool` storm, awaited tasks stayed
LEASED for up to 930 ms, while log entries, barriers and ticks took at most 103. Now only the awaited result itself overtakes, if it is its lease's first.
Stale-hit p99 of four storms 2.5 s apart, in ms; the two designs ran in turn, and the first run had a host wait of 72 s:

| Design | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Whole streams overtake | 714, 484, 980, 224 | 499, 229, 396, 187 | 550, 401, 345, 210 |
| **Single results overtake** | 356, 261, 183, 226 | 217, 195, 121, 116 | 285, 177, 169, 135 |

Recovery times and `fulwood-small` did not change.

**The wrong guess** was the loop itself: an awaited chain takes about 36 turns of shard loops, each behind a step of the finder, the scheduler and the results.
A background priority let each step yield up to four times to other tasks. The p99 of 12 storms was 117-467 ms with it and 155-491 without, so it was removed.

## Hint timeouts under overload

On a starved machine, a profile had parking, cycle probes and their timers at about a tenth of the shard loops. Every wait for an input exceeded 1 s, so each
task ran, was parked and ran again. The timeout is now four times the longest recent wait that ended by itself, from 1 to 8 s. One run of each, in seconds:

| Overload | Fixed at 1 s | Adaptive |
| --- | --- | --- |
| `wide-pool` on 12 cores: four overlapping storms | 7.2, 8.1, 5.9, 3.5 | 3.7, 7.7, 5.3, 2.9 |
| `fulwood-small` with 6 nodes and 80 cold worker JVMs on 32 cores: three overlapping storms | 34.1, 29.8, 21.7 | 15.8, 27.4, 20.8 |
| Their stale-hit p99 | 1.5, 1.1, 1.1 | 1.5, 1.7, 1.3 |

It mainly lets the oldest storm finish, and the overload remains. C1 alone for those 80 workers gave 13.5, 28.4 and 23.7 s, on a busy host.

## Messages

In a normal storm a commit costs the servers about three times the CPU that it costs at peak, because nearly each travels in its own
messages. Leases without a priority now wait 1 ms for those of the node's other shards, and outcomes wait up to 25 ms for the next lease.
Server CPU went from 694 to 646 s, together with the last churn design. Under a backlog a worker also gets its share of leases in one
message, instead of one lease in turn; that was not timed by itself.

## Shard count and I/O threads

A shard's leader is one thread, so shards bound the peak. Each also adds log entries and wake-ups, which a storm's lookups pay for.

| Shards on 3 nodes | 6 | 9 | 12 |
| --- | --- | --- | --- |
| Peak commits/s, early, with 4 I/O threads | 336,000 | | 559,000 |
| Peak commits/s, half graph, 8 I/O threads | | 454,000 | 490,000 |
| Stale-hit p99 in churn, ms | 114 | 143 | 269 |
| Lookup p99 over the whole run, ms | 19 | 32 | 87 |

Three shards a node is the default: it is the smallest count that is above twice PostgreSQL's peak. With 9 shards, 8 client I/O threads
reached 6.5 million lookups and 454,000 commits a second, and 16 threads 5.9 million and 410,000.

## The rows that are still missed

Profile of the peak (6 shards, 18 cores of a busy machine, before the changes of this page), as shares of the servers' CPU: shard loops 46%, client I/O 12%, compilation 11%, snapshots 7%, the node loop 6%, log
writes 4% and peer I/O 4%. Within the shard loops: validating and encoding commits 37%, starting tasks 31%, applying entries 11%, finding
stale facts 6% and watches 5%. No function dominates. `wide-pool` is bound by the same rate: 300,000 commits in 0.6 s need about 700,000 a
second from a standing start. Designs tried: smaller records with batched reads ([record-format.md](record-format.md)), more shards, and
generational Shenandoah for its huge pages (136,000 commits/s against ZGC's 155,000, on a busy machine). Encoding leases without Protocol
Buffers objects would save an estimated 8%, and was not built.

In a warm `wide-pool` storm, the shard loops use about 7.7 CPU seconds, nearly all on the nine leaders, which is most of the recovery time. Writing
the commit is 21% of that, starting tasks 24% and applying entries 13%. Probing the evidence table at validation was 3.7%; more commits now search
the list of recent changes instead, which was not timed by itself.

[dynamic-graphs.md](dynamic-graphs.md) covers `wide-fan-in`, `dynamic-routing` and `deep-chain`.
