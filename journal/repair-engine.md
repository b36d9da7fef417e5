# The repair engine of 0.4.0

## Problem

The engine of 0.3.0 was fast on the graph that it was tuned on. A storm beside eight churning rates took 10 to 12 times its floor,
priority never ended, a slow function starved fast ones, and each remote input had timers that resent it or ran the task anyway.
Eighteen of the leader's 21 components formed one dependency cycle.

## Decisions

| Part | Chosen | Rejected on paper, not built |
| --- | --- | --- |
| Order | Start-time fair queuing of slot time: class, then changed key, then rank | Functions at the top level. Inputs would get an equal share under churn, although nothing reads most of them. |
| When inputs are resolved | When a task gets its turn and a worker has room | When the task is found. That holds every remote input of a storm in memory, and costs a request even where the input is VALID by the task's turn. |
| Lost messages | One numbered session for each pair of leaders | Acknowledged channels, which double the messages |
| Wrong hints | The input's leader reports BLOCKED | A timeout, which started runs under any backlog |
| Cycles | Probes at a bounded rate | Labels that flow along waits. A waiter outside a cycle masks it. |
| Flow control | A window for each shard and worker, in fractions of a slot | One window for each node, which needs shared state between shard threads |

Two candidates of the design were not built. Leasing a dependent before its input has committed leaves one log commit for each level
in series, and the worker would see a version that may never exist. Giving each worker a few nodes needs the worker to announce idleness.

**The engine is not smaller.** Without comments, imports and blank lines it has about 4,200 lines, against 3,200. It has no dependency
cycle, and it handles four more kinds of fault. The worker SDK lost its capacity controller.

## Virtual time

Seed 1 at scale 0.25, for the first working version. Times are in ms.

| Shape | Measure | 0.3.0 | New |
| --- | --- | --- | --- |
| `deep` | Small changes | 322, 287 | 124, 121 |
| `deep` | Storms | 914, 974 | 881, 915 |
| `feed` | Storm | 5,572 | 1,739 |
| `stream` | Small changes | 88, 55 | 43, 39 |
| `mesh` | Storms | 645, 661, 636 | 642, 662, 638 |
| `wide` | Share of VALID lookups on dependents in storms | 0.78, 0.78 | 0.83, 0.84 |
| `mesh` | Stale-hit p99 | 28 | **39** |
| `feed` | Stale-hit p99 | 18 | **102** |

The policy, the pushed inputs and the windows went in together, so these are not their separate gains. The later changes were
measured alone:

| Change | Run | Before | After |
| --- | --- | --- | --- |
| An awaited lease may double a window | `mesh`, first storm, stale-hit p99 | 44 (an earlier commit) | 29 |
| A function's first 16 runs of a storm count as at least 3 ms | `feed` at scale 0.1, stale-hit p99 in the storm | 296 | 43 |
| The same limit for each window instead, as a slow start (rejected) | The same | 296 | 301 |
| No lease shortly before a publication | The same run, wasted compute | 2.9% | 1.5% |

The wrong guesses for `feed` were the pause before a publication and the weight of awaited facts. The cause was the initial load, which
runs without sleeps: the storm's function looked instant, and got 460 ms of prefetch. A slow start for each window failed because churn
keeps the windows from ever being idle.

## Real processes: wake-ups, not repairs

Virtual time has unlimited cores, and hid the main cost. On `deep` seed 1, six nodes use about 17 cores *between* storms, for 10,000
commits and 60,000 lookups a second. They switch threads about 170,000 times a second, and a wake-up costs 45 to 60 µs on these virtual
machines. In a storm, the shard threads that do all repair work were 12% of the machine's samples. Peer I/O was 10%, client I/O 9%,
Raft threads 9%, compilers 8%, the barrier's thread 7%, and the benchmark's clients and workers 11%. No function exceeded 3% of the shard threads.

One run of each variant on 32 cores, with the host waiting 8 to 76 s (324 s for the marked row). The variants are in
`experiments/repair/pacing-switches.patch`. Times are in ms, and the floors are 63 and 751.

| Variant | Small changes | Storms | Server CPU, s |
| --- | --- | --- | --- |
| Entries and notices sent at once (21 s run) | 593, 433 | 3,745, 2,889 | 622 |
| Entries 3 ms apart, one in flight; notices 5 ms | 712, 492 | 2,862, 2,428 | 616 |
| The same with 2 client I/O threads | 686, 567 | 2,962, 2,432 | 609 |
| Row 3 with barrier rounds 1 ms apart | 656, 543 | 2,672, 2,227 | 570 |
| Row 3 with 6 shards instead of 18 | 312, 246 | 2,105, 1,781 | 529 |
| Row 3 with generational Shenandoah, and clients on C1 | 936, 590 | 3,964, 2,748 | 645 |
| Entries 10 ms apart (17 s run; host wait 324 s) | 718, 470 | 2,548 | 619 |
| The same with shard threads that wake on a 1 ms grid | 973, 967 | 2,566 | 495 |
| A 2 ms grid, and every connection and barrier paced | 479, 443 | 2,603 | 464 |
| A 1 ms grid, paced, with two shard threads a node | 572, 409 | 2,378 | 469 |

Pacing trades wake-ups for latency about evenly. Only fewer shards helped clearly, and that would cut a real server's peak to a third.
The product paces entries at 4 ms and notices at 5 ms. The remaining fix is structural: one log and one connection for each pair of
nodes, with many shard threads behind them. [raft-entry-cost.md](raft-entry-cost.md) has the attempts below the engine.

Two further changes were not timed alone:

- Closures of up to 128 entries stay inline, and a check skips facts and functions unless a definition changed. Segment checks had been
  16% of the state machines' time on `deep`.
- Validating commits without the leadership check was reverted (`commit-after-barrier.patch`). It is safe, but a deposed leader answered
  UNKNOWN where it can refuse, and a slow node needed two barriers in series for each lease.

## Churn

`fulwood-small` needs about 950 slot-seconds for its quotes, and 190 more for their inputs in *every* window that touches all of them.
0.3.0 kept the shards in step so that a window needed few inputs. This engine dropped that rule, and **the longest stale time got
worse**. Virtual time at scale 0.1, with round trips of 0.6 to 1 ms:

| Order | Longest stale time, s |
| --- | --- |
| 0.3.0 (round trip 0.1 ms) | 10.4 |
| By age, then input; the inputs of popular facts are charged to either class | 15.9 |
| A circular scan of the inputs' hashes (`circular-scan.patch`) | 17.3 to 21.2 |
| By age, then depth; popular facts pay for their inputs | 14.4 |
| The same, deepest first | 13.2 |
| **The same, by age, then input** | 12.5 |

The scan needs all shards at the same position. The guess was that equal shards stay together by themselves. A trace showed positions
from 5 to 91 after ten seconds. Reporting the position through the root leader would probably work, and was not built.

## Bugs that the checks found

- The start and the end of a lookup's wait followed each other around a dependency cycle for ever. The end is now sent a tick later.
- Two broken workers passed a fact between them for ever. Retries now visit every worker in turn.
- A run that was parked after its evidence had changed waited for an input that it no longer needed.
- A parked run did not end the crash backoff, so a function's suspects got one run in 30 s.
- One paused worker inflated the estimate of a chain, and a write was held for 2.8 s.
- The instant failures of a broken worker lowered its function's mean compute time, and so raised its own prefetch. Of 12,000 facts,
  3,609 were FAILED at once. With failures kept out of the mean, 538 were.
- Every shard rounded its window up, so 2 s functions took all slots. Of 50,000 fast facts, 1,929 were still stale after 25 s. With integer
  shares for long leases, all were VALID after 12.7 s; alone they take 2.1 s. Both figures are single runs on a busy machine.
