# Reports of starved facts saturated the root leader

**Found by** a stress run (a model). A storm of half a minute under 8,000 totals of 400 quotes each raised the lookup p99 to 8 s, and writes timed out.
Most thread dumps showed the root leader's node loop, which also serves barriers, in `ClosureHolds.countKeys`.

| Cause | Fix |
| --- | --- |
| Each change of a waiting fact's closure was a miss. One cost of each total changed every 5 s, which voids 1/400 of its work, yet every total counted as starved. | Until a task has lost a run or a whole wait, a change counts only if its key churns, or the closure changes more than once a second. |
| A shard admitted 256 closures before it counted their keys, and its limit ignored the number of shards: up to 3.4 million keys in 15 shards. | `HeldKeys` admits one closure at a time, within a share of 65,536 keys and of a million new keys a second. The largest closure is exempt, so that one wide fact blocks no other. |
| The root leader added and removed every key of every report, five times a second or more. | Reports are sorted, and a merge applies only their difference. |

**Measured.** The whole workload on a quiet machine with 32 vCPUs, in three alternating runs:

| | 0.5.0 | Fixed |
| --- | --- | --- |
| First storm over its floor | 4.01, 3.45, 3.31 | 1.27, 1.32, 1.31 |
| Second storm | 3.84, 3.28, 3.15 | 1.11, 1.15, 1.15 |
| Lookup p99 in ms | 6,259, 8,946, 6,939 | 39, 144, 53 |
| Write p99 in ms | 20,005, 20,005, 19,759 | 56, 231, 110 |
| Refused writes | 16.4%, 1.7%, 0.7% | None |

An eighth of that workload on three nodes and four saturated cores of a shared machine, one run each:

| Build | Storms over their floor | Write p99 | Slowest write | Lookup p99 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 1.70, 1.53 | 15.2 s | 16.6 s | 0.31 s |
| Fixed | 1.59, 1.43 | 0.65 s | 10.6 s | 0.75 s |

That size shows the holds, but not the collapse of the lookups. Their p99 was higher with the fix; the cause was not examined.
In the simulation, the first fix alone takes the longest hold from 7.4 s to 0, and the slowest total from 36.3 s to 38.1 s.

**Failed attempt.** A leaky bucket dated the first miss from the sixth change. That added 100 ms to the longest gap of a chain under churn, which exceeded a test's bound. The miss now dates from the start of the burst.

**Options not taken.** If occasional changes never counted, each level of a slow chain would need three commits of the level below to be protected. Searching each shard's sorted report in place of one map
would make every held write cost a search for each shard at each tick.

**Tests.** `StarvationTest.occasionalChangesBehindALongStormHoldFewWrites`, `HeldKeysTest` and `ClosureHoldsTest`.
