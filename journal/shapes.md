# Where a storm's time goes

## Problem

The shapes of `generate.py` miss their limits on real processes, and meet them in virtual time.

## Method

Temporary counters summed the time of each stage for each storm. All runs had 32 vCPUs and 400 workers of one slot. **Each row is one run,** of the second large storm.
The *measured floor* uses the times that the benchmark's functions really slept.

## Results

Means in ms. *Queue* follows a wait, *worker* is the time there without the function, *barrier* is from a result's arrival to its validation, and *log* until it has applied.

| Run | Storm; floor; measured floor | Facts that waited | Queue | Network | Worker | Function | Barrier | Log | Shard threads, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `deep` 101, a fiftieth of its lookups | 1,866; 618; 824 | 97% | 1.7 | 2.6 | 2.4 | 3.3 | 3.4 | 11.4 | 7.2 |
| The same without pacing, and with results sent at once | 1,726; 618; 797 | 95% | 2.4 | 1.8 | 1.8 | 3.2 | 3.1 | 9.9 | 7.4 |
| `stream` 301 | 974; 548; 806 | 44% | 10.3 | 3.9 | 18.0 | 2.4 | 7.5 | 17.3 | 6.8 |
| `revalue` 302 | 17,743; 10,453; 13,968 | 32% | 32.0 | 6.8 | 26.3 | 1.5 | 16.5 | 33.9 | 7.9 |

Two runs of `deep` with all its lookups lost over 250 s to the host, and are left out.

- **The benchmark's sleeps overshoot** by 0.22 to 0.36 ms, and more within a storm. That alone puts these storms at 1.3 to 1.5 times their floor, so `revalue` cannot meet 1.3 on this machine. Against the measured floor, `stream` takes 1.2 and `revalue` 1.3 times as long.
- **`deep` is bound by latency.** It has 1,875 chains for 400 slots, and no lease ever lacked a worker. The stages add up to 25 ms for a level, so a chain of 40 takes about 1 s.
  The rest is probably the background writes: about 30 a second hit a chain of the storm, which then starts again. That is inferred from the mean wait, and no run traced such a chain.
- **That latency is queuing on the shard threads,** which spend 160 µs for each commit, against 41 in `revalue`. Without any pacing the storm was 8% shorter.
- **Leasing a dependent before its input has committed was not built.** The commits of a chain would still follow each other, each behind a log entry and a message. It could hide the 10 ms from queue to function, or a quarter of a level.

## Profiles

Shares of the shard threads, in one run each. No method has more than 3% by itself.

| | Starting tasks | Results | Sending and receiving inputs | Sockets | Raft and applying | Ticks |
| --- | --- | --- | --- | --- | --- | --- |
| `deep` | 17% | 10% | 26% | 21% | 9% | 6% |
| `revalue` | 30% | 13% | 15% | 13% | 8% | 5% |

## Changes

| Change | Its own gain |
| --- | --- |
| `ClosureBuilder` merges over 16 entries in one pass. | Two closures of 80 entries: 7.6, 5.4 and 5.4 µs to 1.4, 1.7 and 1.5. Of 40: 2.2, 1.5, 1.1 to 0.7, 0.9, 0.7. Of 6: 0.09, 0.11, 0.10 to 0.14, 0.10, 0.13. Alternating runs of a loop on a busy machine. |
| A task that waits for the inputs of its commit probes for cycles after 8 s, not 1 s. | 4.59 to 4.30 peer messages for each commit, in a storm of 2.9 s in virtual time. Probes took 9% of the shard threads in an overloaded real run before, and under 1% in the profile above. |

Neither has a measured effect on a storm's time.

## What gained nothing

One run each, with all lookups. The host took 10 to 80 s from each, which moves a storm more than these did.

| Attempt | Storms, ms | Last notice p50, ms | Server CPU, s |
| --- | --- | --- | --- |
| `deep` 101 | 3,146; 2,143 | 592 | 201 |
| Awaited entries 1 ms apart, three in flight, and unpaced leases | 3,131; 2,189 | 523 | 226 |
| Requests for inputs 4 ms apart, and no priority below four reads | 2,603; 1,880 | 567 | 196 |
| `revalue` 302, with a profiler | 20,334; 18,837 | 3,721 | 273 |
| No priority below four reads | 18,462; 16,964 | 3,234 | 290 |

The last did not reduce the waits, so lookups do not cause them. The third row deserves alternating runs on a quiet host.

## Next

1. A third to a half of `revalue`'s facts wait, for up to 5 s on average, probably because a shard that has finished one level runs ahead of the others. A bound on a flow's open waits, in place of their rate, would move its workers to the shards that lag.
2. A wait costs a request, a subscription, a re-encoded record and an update, as objects on two leaders. A reader with a local replica of the input needs only a wake-up.
3. A change of five facts beside `revalue` takes 220 to 530 ms, against a limit of 63. Each of its two levels queues for a barrier and a log entry behind the storm's results.
4. Under churn on separate machines, writes were held for the full 8 s, and an unrelated storm took 8.8 times its floor ([scale runs](scale-runs.md)). At the [full size](scale-live.md#where-the-time-goes), the leaders of such tails were short of CPU time.
5. The policy itself misses the limits for churn. In virtual time, `fulwood-small.json --scale 0.05` has a longest stale time of 14.8 s, and the storm beside it takes 2.9 times its floor, with no idle slot.
