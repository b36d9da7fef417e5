# Gradual rollouts

## Problem

`set-version` makes every fact of a function stale at one revision. On `fulwood-small`, 59% of the lookups were STALE for 24 s. A rollout must move the
facts in parts, and VALID must still mean "computed by the version that the log assigns to this fact, and to each of its inputs".

## How a closure names a part of a function

A function has 1,024 buckets, by the top 10 bits of a fact's hash. A step is a root log entry that changes the versions of some buckets. A dependent in
another shard must go stale with its input's bucket, by its closure alone.

| Option | Why not |
| --- | --- |
| Match the fact hashes that a closure already has against the moved range | They do not name their function, so about 4 times too many facts go stale. |
| A function tag in each fact entry | It changes every reader of closures. |
| A root row and a posting list for each bucket | 1,024 rows for each function, and more index memory for everyone. |
| **The function's entry also encodes the bucket** (`FunctionBuckets`) | Chosen. A closure has as many entries as before, unless it reads many facts of one function. |

Lookups and commits check the entry like any other. The facts of a step are found by a range of the tags in the function's postings, and no record of another bucket is read.

A step names the row's `written_revision`, so a step that races with an abort, a pause or `set-version` does nothing. Steps have a cause key of their own:
otherwise the scheduler takes a rollout for a churning key.

`core/model/rollouts.pml` checks rules 2 and 6 with buckets. It passes with `MAX_REVISION=8` (12,490,935 states), and fails without any one of its 7 guards.

## Pacing

The root leader polls the shards, and `RolloutPacer` moves up to 8 buckets when the unstarted repairs would no longer occupy the workers until the step takes
effect. At most 4 buckets' facts are stale. Under another backlog it moves one bucket a second. It also waits for starved facts, because an aggregate with
inputs in every bucket can commit only between two steps.

### Dependents that every step repairs again

In large random graphs a bucket had about one fact, and its step cost up to 1,200 repairs of dependents. The pacer took a long step for a large one and halved it, so the same
dependents were recomputed hundreds of times. On a link of 200 kB/s, one rollout moved 4% in 90 s.

| Option | Verdict |
| --- | --- |
| Grow the step with the repairs for each moved fact | A plain fan-out has the same ratio and repeats nothing, so it would only make more facts STALE. |
| Grow it until the projected work is two recomputations | A random graph then gets two or three steps, which is the outage that a rollout avoids. |
| **Multiply the smallest step by 8 each time the rollout has caused as many commits as the cluster has facts** | Chosen. No rollout without repeated repairs reaches that count, and any costs about five recomputations at most. |

The commits are estimated from the rollout's share of the active repairs at each poll. With 1,000 readers of one total, `RolloutTest.stepsGrowIfEachRecomputesTheSameDependents` took 61,446 leases before, and
takes under 10,000. Of 95 seeds with a large graph, the slowest ends its three rollouts in 132 s.

## Measurements

`workloads/fulwood-rollout.json`, shortened to one rollout of the 2,000,000 quotes, on 32 cores. One run each, with 0 violations in 16.8 million operations.

| | Target | No fault | Leader killed after 7 s |
| --- | --- | --- | --- |
| Duration over the workers' floor of 19.0 s | at most 1.5 | 1.33 | 1.37 |
| Lookups that were not VALID, from any cause | at most 0.5% | 0.27% | 0.27% |
| Waiting lookups that timed out | 0 | 0 | 0 |
| Lookup p99 | | 88 ms | 45 ms |

A second run, with the growing steps, had 0 violations, 0.29% and 0.24% of lookups not VALID, and no waiting lookup that timed out. It took 2.38 and 1.79 times the floor, but the host withheld 1,380 s of CPU time
from it, so the duration still rests on the first run.

## Limits

- A commit of release 0.5.0 or earlier names no bucket, so all such facts of a function go stale at its first step.
- An aggregate over a function has up to 1,024 more entries, and is repaired after each step.

## Cost when unused

No build without the features exists to compare with, so this is a share of one CPU profile: `fulwood-small` at a twentieth of its size, on 3 cores, without the compiler's threads. Buckets, deployments,
ages, expiry, guards and token checks had 38 of 8,417 samples, or 0.5%. That omits the authorizing wrappers of calls, whose frames also cover the calls themselves; with them it is 2.8%.
By its encoding, a commit stores 7 more bytes for its time and function version, and up to 2 for each function in its closure.
