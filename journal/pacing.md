# One pacing rule

## Problem

Each stage had a timer of its own: log entries 4, 10 or 20 ms, leases 1 ms, notices 5 ms. They delayed an idle chain, and a busy node still woke its threads 63,000 times a second. On the test machines a
wake-up with cold caches costs 50 to 100 µs, and a send 15 to 70 µs, so the number of iterations decides the CPU time, and not the work in them.

## The rule

`Pacer` is a token bucket of 64 flushes. While it has credit, a flush has no delay. Otherwise it follows the previous one by an interval.

| User | One token for each | Interval without credit |
| --- | --- | --- |
| A shard's log entries | 40 ms | 4 ms if a lookup or a repair waits, otherwise 20 ms |
| A worker's leases, unless a lookup waits | 10 ms | 2 ms |
| A Java worker's results, unless a lookup waits | 10 ms | 2 ms |
| A subscriber's notices | 20 ms | 5 ms |
| Barrier rounds that only commits need | 1.5 ms | 1.5 ms. Any lookup's round serves them earlier. |
| Polls of a `shard` or `worker-io` thread | 1 ms | 1 ms. A forwarded lookup ends the sleep. |
| Polls of a `client-io` thread | 0.2 ms | 0.2 ms |

A paced thread sleeps outside its selector, so a sender wakes nobody, and one iteration sends one packet to each peer. The node thread is not paced: a client that waits for each answer would lose half of its rate.

## Measurements

`experiments/event-loops/measure.py` on `fulwood-small.json --duration 34`, with the new Raft core, on 32 cores. **Each row is one run.** The first three share a machine and a build, and so do the
others, whose engine is newer. The steady window is from 15 to 19.5 s. Host waits were 3 to 35 s.

| Design | Server CPU, s | Steady cores | Lookup p99 of the storms, ms | Stale-hit p99 of the third, ms | Last notice p50, ms |
| --- | --- | --- | --- | --- | --- |
| Timers, and 8 client threads (with a profiler) | 282 | 8.5 | 31, 37, 5.3 | 143 | 69 |
| No timers: flush at once, and batch only while two entries are in flight | 336 | 7.8 | 44, 16, 15 | 233 | 56 |
| Timers, and all connections on the node thread | 234 | 5.0 | 88, 12, 6.6 | 110 | 68 |
| [Moving connections](connection-loops.md), the pacer, polls 0.5 ms apart, and shards that spread at 30% | 244 | 5.1 | 18, 7.6, 5.0 | 139 | 68 |
| And a spread at 60%, paced barrier rounds, and witnesses | 219 | 3.9 | 16, 5.8, 5.4 | 141 | 67 |
| **And polls 1 ms apart, and entries 20 ms apart instead of 10** | 190 | 3.5 | 17, 6.3, 5.7 | 128 | 75 |

In the fifth row the steady shard threads fell from 2.19 to 1.34 cores and from 17,600 to 7,700 wake-ups a second, which is the later spread. The node threads fell from 1.16 to 1.04 cores and from 18,100 to 16,400 writes a
second, which is the paced rounds. In the sixth, the shard threads fell to 1.13 cores and the log threads from 0.57 to 0.41. The host waits fell from row to row too, so these are upper bounds.

The final design, without witnesses, on a third machine with host waits below 5 s. Each row is one run.

| Workload | Result |
| --- | --- |
| `fulwood-small.json --duration 34` | 195 CPU s; p99 of the storms 10, 5.2 and 5.5 ms; stale-hit p99 338, 164 and 197 ms |
| The same, with pools that grow at 90% and shrink at 75% | 189 CPU s; 13, 4.8 and 5.4 ms; 284, 135 and 127 ms. Not adopted: the steady window was the same. |
| `--peak --peak-phase 5s` | 7.5 million lookups/s, 341,000 commits/s, and 47,000 writes/s against an earlier 64,000. The cause of that loss was not isolated. The root leader parsed forwarded writes on its node thread in that run, and now does so only for small messages, which was not timed. |
| `idle-chain.json` | 86 ms for 20 levels, or 4.3 ms each |
| `deep-chain.json --duration 15` | 93 CPU s, and a last notice after 104 ms at the median. Without paced polls and rounds, and with entries 10 ms apart: 103 s and 77 ms. Storms took the same time. |
| `fulwood-fleet.json --duration 26` | All 32 cores saturate: storms at 2.0 and 1.7 times the floor, and a lookup p99 of 1.5 s. The servers use 340 s, 197 of them on the threads of connections. |

At 60,000 lookups a second the clients never returned to the node thread, even with the higher thresholds, although both threads together use half a core. The pools measure elapsed time, which probably includes the time in which a
peer on the same machine preempts the sender. In the fleet, the `client-io` threads woke 49,000 times a second, so a longer poll interval for a large pool is the next thing to try.

## What failed

- **Pure self-clocking**, the rule that the design asked for. A sync takes less time than the gap between two results, so almost nothing is in flight, and every result gets an entry. The syncs rose 2.7 times.
- **Witnesses.** A forwarder attached its own barrier reply to a lookup, so that the leader, with whom it forms a majority, needed no round. The node threads sent no fewer messages in a storm, and the p99 did not clearly move.
  Forwards to a local leader and VALID lookups keep the rounds running anyway. `experiments/event-loops/witness.patch` has it. No model checker has seen it.
- A series of six runs was lost to host waits of 780 to 1,700 s.
