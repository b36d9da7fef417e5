# Status rows

Builds on [logged outcomes](logged-outcomes.md).

## Problem

Each stale fact is a heap object. Beyond their limit, facts are skipped or evicted and found again by passes over the table, so a small change waits behind a storm.

## Design

| Class | Job |
| --- | --- |
| `StaleFacts` | Gives each stale fact either a task or an off-heap row of 64 bytes. |
| `Backlog` | Keeps rows in lists of one state and rank. The unchanged policy queues a whole list as one entry. |
| `TaskLoader` | Turns 16 rows into tasks when their list is selected. |
| `TaskWindow` | Logs the outcome of a task that cannot run, and turns it into a row: after 1 s, or at once if the window is full. |
| `InputWatches`, `WatchedFacts` | Keep a parked fact's edges off the heap. The input's leader reports once when the input's fingerprint changes. |

`TaskLimiter`, `RunHistory`, `BlockedBatches` and `ReadKeysBuilder` are deleted. Idle tasks leave on a large heap too, so that every test uses that path.

## What failed

| Attempt | Result |
| --- | --- |
| Releasing tasks before the tick's merge of batch reads | A changed batch became a row with a backoff, and its withdrawal came 1 s late. |
| Releasing the origin of a cycle probe at any time | An outdated probe left it FAILED for ever. It now stays until the failure has returned through its input. |
| Ending a request with its last user | Under churn, no run saw a reply. Old tests passed only because another reader kept the request open. Up to 32 requests now stay for 2 s. |
| Counting 384 bytes for each lease | It did not reduce those 512 tasks, and limited a small function to 28 leases. Reverted. |
| Deferring every selected fact whose write is pending | One entry redefined 512 facts, which all became tasks at once and stayed queued. In a half-full window, the flow now pauses instead. |

## Bugs that random seeds found

About one seed in 100 with a small heap stalled, and one in 5,000 with a large one. `ParkedRowTest` has a case for each cause.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A reader of a long blocked chain kept its value. | A parked fact got a task to confirm its cause, and lost it before the reply. A watch does not report a new cause revision. | The task stays for 5 s, and its release repeats the readers' requests. |
| A cycle never failed. | The origin's task started its probes at a reader's request, and parked readers send none. | A returned or arriving probe starts them. |
| A listing lacked dependents, so a wait could end early. | A blocked fact passed on its stale commit, which named its present reader. That looked like superseded reads around a cycle, so the reader withheld its keys for ever. | The commit's keys are passed on with a version that stays current. Withheld keys now count as unknown. |

## Measurements

A change of one record, behind a storm of 786,000 facts on a heap of 256 MiB, was announced within 453 ms (one run on a busy machine). Release 0.5.0 took 21 s.

The shapes of `generate.py` with seed 101, once each. The real runs are of 75d4bb50, on a quiet machine with 32 vCPUs, and include the other changes up to that commit.
The virtual ones are of 15f8c389, at a scale of 0.1, or 0.02 for `revalue`. No run had a violation.

| Shape | Limit | Virtual time | Real processes |
| --- | --- | --- | --- |
| `deep`: one chain of 44, ms | 410 to 476 | 607, 368 | 485, 498 |
| `deep`: storms over their floor | 1.7 | 1.10, 1.23 | 4.2, 3.5 |
| `stream`: large storms over their floor | 1.7 | 1.25, 1.26 | 3.2, 2.9 |
| `revalue`: storms over their floor | 1.3 | 1.15, 1.05 | 2.3, 2.2 |
| `revalue`: small changes beside them, ms | 63 | 64, 111, 66 | 822, 360, 833 |

Every real limit is missed. The policy meets the limits of the storms in virtual time, which has unlimited cores, so the real gap is probably CPU time and queuing. [Later runs](shapes.md) were profiled.
The rows and the index were not timed alone on real processes.

## The missed targets

These targets were set for this design and [flat batches](flat-batches.md) together. [docs/performance.md](../docs/performance.md) has the current figures.

| Target | Roofline | Where the time goes | Designs tried |
| --- | --- | --- | --- |
| 850,000 commits/s; 60,000 for each CPU second; 1 KB each | 6 µs a commit | [About 40 µs in nine stages](flat-batches.md#roofline), and [half of a round in the search and in waits](flat-batches.md#where-the-peak-stands) | Flat inputs and leases, encoded notices, three rules against waits, more shards with a bounded window |
| `wide-pool.json` in 700 ms | 178 ms of computation | Its 300,000 commits take 750 ms at the peak rate, so it has the same limit. | The same |
| The limits of the shapes | Their floors, and 1.3 to 1.5 times those with the benchmark's real sleeps | [25 ms for each level of a chain](shapes.md#results), in queues on the shard threads | No pacing, more entries in flight, batched requests |
| A small change behind a storm in 63 ms | Two levels of about 10 ms | Each level queues behind the storm's results for a barrier and a log entry. | Status rows, which removed the passes over the table |
| A storm of failures like one of values | One write for each fact | [Two starts and two writes](logged-outcomes.md#a-storm-of-failures) | Early cutoff for failures, in two forms |
| 40 million facts loaded in 80 s | 45 µs a fact on all cores | [About 110 µs](flat-batches.md#what-limits-the-peak): remote inputs, first commits and their postings, barriers | A shared cache of inputs, a longer lead of the load |
| 300 bytes resident for each replica | [239 in the tables](scale-live.md) | 372 in one run. The rest is the heap, the evidence and the status rows, and was not divided further. | Status rows, a heap target that follows the live data |
| Churn: 8 s stale, and 1.9x beside it | A pass over the dependents takes 2.9 s with all slots. | The weights of the policy: [virtual time misses it too](shapes.md#next), with no idle slot. | [Eight hold policies, and a single rule](coalescing.md) |

## Remaining work

1. **Size.** `core.repair` and `core.inspect` have about 14,500 lines. Release 0.5.0 had 11,421, and the target was a quarter less. No method is unused, and nothing serves the old task limit.
   What remains twice is the state of a blocked fact: a task with a subscription, and a row with a watch, each with its own path in `InputDescriber`, `RepairDescriber`, `CycleDetector` and the waits.
   Only one representation would remove a large part. `HintCache`, `FailureMessages` and partial waits could go if the window counted bytes.
2. **One-way stages.** `TaskTable.Listener` is gone: status changes are a queue that the publisher drains before it sends a version. `ShardRepairs` lists the stages. `WorkerPool` and `InputWait` still call back.
3. **Allocation.** A stale fact still allocates a function name, a rank and a list key, which die at once. Each repair allocates a task and a copy of its record.
4. **Memory.** A node reserves 120 bytes for each fact replica, for a storm of all facts. A fact that is merely stale needs half of its row.
5. Replicas search a storm that lasts over 10 s, although its leader is making progress. They could wait for the watermark instead.
6. The origin of a FAILED cycle can get a task again every 3 s, if its last probe returns just after its release. That costs only messages.
