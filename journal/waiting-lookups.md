# Where a waiting lookup's time goes

## Problem

The stale-hit p99 of `fulwood-small.json` was 237 to 297 ms in the first storm and 111 to 130 ms in later ones, against a target of 60. It had risen when the shards
began to [share threads](event-loops.md). In virtual time it is 50 to 66 ms.

The floor is the compute time of three levels: about 6 ms for the mean hit, and 10 to 19 ms for the slowest.

## Method

A temporary build logged each state change of an awaited task, with the clock that all processes of one machine share. For each hit, a script followed the input that arrived last, and summed the
stages on that path. The runs had 32 vCPUs, and storms 5 s apart. The times are from the leader's waiter to its answer. In four runs with a full report, the clients' p99 was within 20 ms of that, apart from one storm on a busy host.

## Result

Means in ms, of the second storm of pair 1 below.

| Stage | Before: slowest 2.5% | Before: the others | After: slowest 2.5% | After: the others |
| --- | --- | --- | --- | --- |
| A request reaches the input's leader | 19 | 3 | 8 | 2 |
| Queue | 10 | 1 | 5 | 1 |
| Network and worker queue | 8 | 2 | 5 | 2 |
| Function | 13 | 6 | 19 | 6 |
| Barrier | 17 | 3 | 11 | 3 |
| Log | 49 | 10 | 25 | 9 |
| Push to the reader | 24 | 3 | 11 | 2 |
| All | 140 | 30 | 84 | 25 |

**Most slow hits arrived in a storm's first 60 ms**, and every stage on a shard thread was five to ten times slower for them. The leaders are then saturated: they search for the stale facts, and
start the popular ones, which all request their inputs. A hit passes a loop's queue about 25 times, each time behind a step of the search (256 candidates) and one of the scheduler (96 tasks). Until the shards have spread, it also waits for the steps of other leaders.

## Change

While a step of the search finds many stale facts, it takes 64 candidates, and the scheduler starts 8 tasks. Three alternating pairs, on two machines. Each row has the p99 of four storms in ms, and the servers' CPU seconds.

| Pair | Before | After | CPU before; after |
| --- | --- | --- | --- |
| 1 | 351, 142, 142, 144 | 194, 81, 74, 96 | 153; 154 |
| 2 | 411, 216, 184, 164 | 288, 90, 92, 93 | 167; 168 |
| 3 | 409, 105, 112, 113 | 172, 73, 78, 76 | 149; 158 |

The host took 29 s from the first run of pair 2, and 6 s from the second. Peak commits were 398,000 a second before and 396,000 after, in one run each; the second also had the [bound on borrowed leases](flat-batches.md#more-shards).

| Other step sizes, one run each | p99 of the four storms |
| --- | --- |
| 64 candidates, 24 tasks | 251, 76, 88, 75 |
| 256 candidates, 8 tasks | 387, 78, 86, 75. In the cold storm, awaited tasks were queued for 152 ms. |

## Wrong guesses

- **That awaited leases wait behind a worker's prefetched ones.** Promotions work: the worker's queue took 1 to 2 ms.
- **That a pacing delay is the cause.** The log and the barrier, which are paced, take about 10 and 3 ms for an ordinary hit, over all its levels.

## What is left

The target of 60 ms is still missed. The log is the largest stage: each level needs two hops to a follower, whose loop shares a thread with a busy leader.
The first storm also meets cold code: tasks of over 3 ms took 1.2 to 2.5 s of its first second on all shards together, against up to 0.6 s later.

Two designs were not built. A second queue would let every message of an awaited repair overtake the storm, but needs such a flag in Raft and in the messages between leaders.
A warm-up storm before a node is ready would compile that code; [jvm-options.md](jvm-options.md#the-first-storm) has the attempts with the JVM's own means.
