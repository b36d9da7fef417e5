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
