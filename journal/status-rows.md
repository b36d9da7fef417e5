# Status rows

**Not in the product yet.** `experiments/repair/status-rows.patch` applies to 595b6bd4, and includes [logged outcomes](logged-outcomes.md).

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

## State

- 1,068 of 1,073 scenario cases passed. Ten tests that are expected to fail passed, and the patch removes their marks.
- 309 of 310 seeds passed. Seed 15 failed in the oracle's check of replaced function versions, and was not run again after that check was corrected.
- The five failing cases belong to four tests. The patch has untested changes for the three in `HeapBudgetTest`. `TaskEvictionTest.redefinitionsStayWithinTheLimit` has 512 tasks in place of under 128, for an unknown reason.
- Mutations, the seeds with a small heap, system tests and real processes have not run. No speed was measured.

## What failed

| Attempt | Result |
| --- | --- |
| Releasing tasks before the tick's merge of batch reads | A changed batch became a row with a backoff, and its withdrawal came 1 s late. |
| Releasing the origin of a cycle probe at any time | An outdated probe left it FAILED for ever. It now stays until the failure has returned through its input. |
| Ending a request with its last user | Under churn, no run saw a reply. Old tests passed only because another reader kept the request open. Up to 32 requests now stay for 2 s. |
| Counting 384 bytes for each lease | It did not reduce those 512 tasks, and limited a small function to 28 leases. Reverted. |

## Remaining work

1. Fix the open test, and run all of the above.
2. Reserve the rows' memory. They are allocated when a fact becomes stale, about 100 bytes with the hash slot, and no admission counts them in advance. A storm could exhaust the direct memory of a nearly full node.
3. Have the changed tests reviewed. Bounds on `stale_count` became bounds on `task_count`, and tests of unknown dependence now use a memory shortage. The test of evicted hints no longer asserts an order.
4. The patch deletes the message `ReadKeys`. An incremental build keeps its generated class and fails, so it needs `mvn clean`.
5. Rewrite the README's known issues, and the sections on evicted repairs in `docs/limits.md`, `repairs.md`, `architecture.md`, `configuration.md` and `simulation.md`.
6. Measure a small change behind a storm, a storm of failures, and the peak.
7. Not started: a commit's time in the record, the reservation of log bytes, and making the engine smaller.
