# Storms beside steady writes

## Problem

At full size, 99% of a storm's facts had no queue of their own, one slow server's first level delayed every server's later levels, and the slots were half idle ([time-breakdown.md](time-breakdown.md)).
A profile of 24 servers added two costs. Each shard spread its leases over all 80 workers, and a packet cost 110 µs outside the JVM. Each shard also reported its changed keys to the root leader every 10 ms.

## Decisions

**Home workers first.** A worker with fewer slots than there are shards already had a home shard, but only once all windows were full. A leader that lacks CPU time never fills them, so it sent single leases, which cost it more CPU time.
A shard now fills its home workers first. It may queue a round trip plus twice its results' validation delay there, so an idle leader uses only idle slots, and a congested one forms batches.

**Three classes for single changes,** with weights of 4:2:1: small changes, facts for which another repair waits, and storms. Before, each key had an equal share, so a storm had one part in thousands under a backlog of small changes.
A storm's weight grows up to eightfold toward its end: with equal shares, the last 1,000 facts of a shard took 2 s once the next storm had begun.

**Groups of small changes.** While over 100 keys a second change in a shard, 32 facts share a cause, and a key is reported only once it churns. A key gets its own cause at its 16th fact.
Half of the causes are reserved for keys with 256 facts.

## Each change's gain

`experiments/repair/live-storms.json` has three nodes without replicas, so that no leadership can move, six shards, 36 workers of five slots, 4,600 writes a second, and storms of 120,000 facts with a floor of 2.5 s.
In the third storm, one node runs for 30% of the time. The builds ran in turn, three times, on 8 cores of a busy machine, without a violation. Each row adds to the one above, starting from `ef6abe49`.
The last three rows had the flat classes that are described below.

| Build | Second storm, s | With the slow node, s | CPU time of `worker-io`, s | Of the workers, s | Of the shards, s | Small changes' p99, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4.2, 4.0, 4.1 | 11.3, 8.8, 11.1 | 19, 17, 20 | 90, 85, 92 | 31, 34, 33 | 1,022, 1,081, 877 | 988, 1,003, 621 |
| **Home workers first** | 4.2, 3.9, 4.0 | 7.5, 6.7, 6.1 | 13, 9, 12 | 68, 65, 71 | 34, 33, 34 | 660, 534, 486 | 841, 988, 946 |
| **Classes and groups** | 4.2, 3.6, 4.6 | 7.0, 5.4, 7.0 | 12, 7, 15 | 69, 65, 74 | 32, 32, 33 | 521, 329, 571 | 294, 236, 408 |
| `confirmation-lifetime.patch` (rejected) | 4.4, 3.7, 4.3 | 8.1, 6.1, 9.4 | 13, 10, 14 | 72, 69, 70 | 33, 33, 34 | 794, 488, 1,255 | 517, 308, 740 |
| `reuse-idle-workers.patch` (rejected) | 4.4, 4.0, 3.9 | 8.1, 5.5, 6.8 | 16, 11, 14 | 67, 67, 73 | 32, 33, 34 | 1,153, 408, 708 | 551, 270, 726 |

The classes and groups end the needless holds of writes, and save 4% of the shards' time. **Their gain for a storm is not established here**, and the classes were not timed apart from the groups.
In virtual time on 12 nodes, repair reports fell from 274 to 126 a second for each node.

One run on 24 servers at `c1fc3a85` had all four rows and many other changes, on quieter hosts. Its storms took 4.4 to 4.9 s, and `worker-io` used 0.11 cores instead of 0.18.

## Wrong guesses

- **The limit of causes was not the only cause.** A revision with over 1,024 keys was one cause too, and at 60,000 writes a second probably most were.
- **Groups as ordinary flows** have a 32nd of the share of their keys. In one run at twice this size, a storm then took 38 s, although the old build did the same in one of two runs. A group now has the weight of 32 keys,
  and a storm's first facts leave the class of small changes. A storm ends only when the facts that an earlier small change made stale have committed too, so small changes must keep the larger share.
- **Flat classes** with weights of 16, 8 and 4 halved the share of awaited facts. On `stream`, their p99 in storms rose from 28 and 33 ms to 50 and 53. Scaling the charges left 45 and 52, probably because a class that waits for a worker
  blocks those behind it. With the three classes nested in one share, it is 37 and 35.
- **A leader grants leases for only 20 ms after a barrier,** which looked like a limit on a slow server. Twice the barrier's duration saved 6% at a round trip of 100 ms in virtual time, but was slower in all three real runs.
- **Reusing the foreign workers that report idle slots** was meant to concentrate the leases that exceed a home. It changed no message count in virtual time.

## Costs

Virtual time, seed 5501 at scale 0.1, and `fulwood-small` at 0.05. These have one large worker, so they show only the classes and groups.

| Workload | Storms before, ms | After | Stale-hit p99 before, ms | After |
| --- | --- | --- | --- | --- |
| `deep` | 181, 169, 847, 934 | 181, 169, 849, 939 | 141, 156 | 140, 139 |
| `stream` | 51, 1,098, 44, 1,098 | 44, 1,098, 45, 1,108 | 28, 33 | **37, 35** |
| `feed`, beside churn | 1,910 | 1,885 | 47 | 46 |
| `fulwood-small` | 3,138, 3,180 | 3,152, 3,170 | 42, 45 | 36, **54** |

The longest stale time under churn went from 4.8 to 4.4 s. At a high write rate, a churning key with few dependents is held one change later than before.

## The window and the roofline

**The window is no limit up to a round trip of 20 ms,** nor for a shard that alone has work. In virtual time, with 18 shards and 20 workers of 12 slots, a storm took these multiples of its floor. The steady writes are not in the floor.

| | Round trip of 2 ms, 40 µs a task | 20 ms | 100 ms | All quotes in one shard |
| --- | --- | --- | --- | --- |
| Before | 1.14 | 1.24 | 2.44 | 1.20 |
| After | 1.14 | 1.23 | 2.36 | 1.20 |

The first and the last column include the rejected change of confirmations. At 100 ms the slots are half idle. Each level then needs several round trips in series; that was not separated from the window.

For 3.8 s, each of 72 shards must commit 13,000 facts a second, which leaves it 77 µs for each. A repair needs about 20 cache misses and three encodings, or an estimated 4 µs.
On 24 servers, a healthy shard thread used about 30% for the 2,400 steady commits a second, and 55% for 12,000: a further commit costs 26 µs, and the fixed costs are as large as the storm's.
So a healthy server meets the limit, and one at half speed cannot while it leads three shards.

**The shard thread's time for each repair was not reduced.** The scheduler still has 22% of its samples, and results 11%. Half of the scheduler's part resolves or fetches inputs, and most of the rest loads records and versions.
Choosing a worker and the policy's queues had under 1% each, so the scans of workers are no cost at 80 sessions.
