# The cost of a small Raft entry

## Problem

A deep graph on 6 nodes and 18 shards commits about 3,000 small shard entries a second, and thread wake-ups saturated 32 cores.
One entry cost about 40 context switches and 2.7 ms of CPU time over three replicas. The target was half of each, with no
higher commit latency at the leader. **The target was missed.**

## Options

`experiments/raft/run.py 3 300 150/s`: three processes, three groups, Poisson arrivals. Each cell has the last 3 s window of three
runs. The machine was shared and busy, most of all in the first run, so the times are only indications; the counts are more stable.
The counts include the state machine's executor and the timer that generates the load.

| Option | Switches per entry | CPU ms per entry | Leader p50, ms | State |
| --- | --- | --- | --- | --- |
| Neither A nor B | 31.7, 30.0, 28.7 | 2.58, 2.37, 2.39 | 2.17, 1.32, 1.38 | |
| **A. Requests carry the commit notices** | 29.4, 27.5, 26.9 | 2.57, 2.29, 2.26 | 1.94, 1.39, 1.42 | The default |
| B. Batches for the voters outside the fastest majority | 27.1, 23.9, 24.7 | 2.43, 2.13, 2.23 | 1.99, 1.41, 1.41 | |
| A and B | 25.3, 21.7, 21.8 | 2.35, 1.93, 2.03 | 2.53, 1.38, 1.40 | `-Dfactd.batchSlowFollowers=true` |
| A, B, and appends on the caller's thread | 22.2, 21.6, 21.8 | 2.00, 2.18, 2.28 | 1.39, 1.43, 1.45 | Dropped |
| A, B, and followers apply once in 18 ms | 21.5, 21.0, 21.1 | 1.93, 2.13, 2.20 | 1.47, 1.53, 1.56 | Dropped |

`FollowerBatcher` implements A and B with one 20 ms timer for each group. It works below SOFAJRaft, which sees only a network delay.
A message after an idle interval is sent at once. The root group is exempt, because barriers wait for its followers.

An append on the caller's thread saved 0.7 switches of the group thread, but the total did not fall. Applying in batches saved
0.7 switches and no CPU time.

## Why B is off

The wrong guess was that the slower follower contributes nothing to latency. On a busy machine the faster follower differs from
entry to entry, and without B a commit takes the minimum of two response times. A follower that stalls also costs one commit up to
20 ms before another replaces it. Leader p50 in ms, as the range over all windows:

| Load | Neither | A | A and B |
| --- | --- | --- | --- |
| One entry in flight, load average 17, variants run concurrently | 0.92-0.99 | 0.96-1.04 | 0.98-1.14 |
| One entry in flight, load average 34, variants run concurrently | 1.12-1.35 | not run | 1.36-1.81 |
| 9 groups at 150 entries/s on three shared cores, three alternating runs | 8.1-19.9 | 1.5-8.6 | 3.0-20.8 |

The last row is very noisy, but even at saturation B showed no gain in latency over A. The deep graph itself was not run with either.

## A cheaper sync

Segments were already filled with zeros ahead of small batches. A throwaway script wrote 300 bytes every 5 ms into such a file,
100 times for each method:

| Method | Voluntary switches | CPU µs |
| --- | --- | --- |
| **Write, `fdatasync`, sync marker** | 2.98 | 191 |
| No sync marker | 2.98 | 198 |
| Zeros written in 4 KiB pieces | 2.96 | 198 |
| `O_DSYNC` | 2.99 | 188 |
| `O_DIRECT` and `fdatasync` | 2.99 | 234 |
| `O_DIRECT` and `O_DSYNC` | 3.00 | 185 |

No method gains. The disk has a write-back cache without FUA, and its ext4 has no journal, so the three waits are probably the data,
the inode and the cache flush; they were not traced. The disk thread's wait for the next entry is a fourth switch. The six switches
for each sync of the saturated cluster did not reproduce; the other two may be preemptions.

## What remains

With A and B, the disk threads take 8.5 switches per entry, the transport 5.8, the FSMCaller 2.2 and the group thread 1.8. Bypassing the
FSMCaller would run SOFAJRaft's closures under its replicator's lock, and was not built. Halving the cost needs fewer entries, or fewer
groups on each node.
