# Overload in the server

## Problem

Release 0.3.0 bounded its queues only by size, and kept them on the threads that the cluster itself needs.

- Every accepted write and every forwarded lookup became a task on the node loop, which also runs barriers and heartbeats.
- That loop copied all pending writes and calls every 10 ms, and resent those older than 250 ms or 1 s. A backlog thus created more work.
- Each lookup of a hot stale key had its own request and its own waiter at the leader, also after its client had exited.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Where the backlog is | At the node that received it, behind a window (`RequestQueue`, `ShardForwarder`, `LocalLookups`) | A queued request costs nothing there, and can still be refused without an unknown outcome. |
| When to refuse | `DelayLimit`: the oldest request has been above 20 ms for 1 s | A size limit cannot know the capacity. The second admits a program that submits a large batch at once. |
| Short queues | They refuse nothing. | A pause or an election also delays a queue, and is no overload. |
| When a write leaves the window | When it or any later write completes | Churn coalescing holds writes on purpose. If a whole window is held, an empty write proves that the log is free, so the root leader needs no acknowledgement message. |
| Forwarded lookups | One forwarder for each connection loop | It needs no lock, and the node loop does no work for a key. A key has up to eight waiters for each node instead of one. |
| Sharing | A lookup joins the next request for its key, and accepts only results of that request or a later one. | The leader's barrier for that request began after the lookup arrived. |

The alternative for sharing was to attach a lookup to an existing waiter without a message, and to compare its barrier revision with the result's.
That needs a barrier at the first node, which early forwarding avoids, so it was not built. The mutation `rule-03-lookup-joins-sent-request`
removes the sequence check, and seed 11 of the simulation then violates P2.

## Measurements

Three nodes and their load shared 10 cores of a 32-vCPU machine, beside two other such clusters. The load is open loop, and each figure covers 4 or 5 s.
The first two rows of each table list three alternating runs. The last row is one run.

Single writes, with the nodes on 7 cores. The load is a multiple of the closed-loop capacity of the same run.

| Version | Capacity, writes/s | Goodput at 2x | At 5x | Another client's 200 VALID lookups/s | Runs with a leader change |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 27,000, 101,000, 91,000 | 42,000, 18,000, 8,000 | 40,000, 66,000, 19,000 | Up to 100% time out | 3 |
| The server's queues alone | 88,000, 86,000, 99,000 | 19,000, 15,000, 29,000 | 53,000, 40,000, 53,000 | Up to 54% time out | 0 |
| Also cheap refusals, and the new SDK | 89,000 | 92,000 | 109,000 | None times out; p99 10 to 87 ms | 0 |

Lookups of 500,000 STALE facts, uniformly, with the nodes on 5 cores:

| Version | Answers/s at 2.5 million offered | Their p99, ms | p99 at 60,000/s, 4 to 8 s after the load | Runs with a leader change |
| --- | --- | --- | --- | --- |
| 0.3.0 | 599,000, 916,000, 488,000 | 15,073, 4,981, 6,292 | 2,196, 18, 10 | 1 |
| The server's queues alone | 499,000, 502,000, 443,000 | 10,879, 13,763, 11,928 | 7, 8, 7 | 0 |
| Also the new SDK and repair engine | 1,034,000 | 166 | 4 | 0 |

**The server's queues alone stopped the elections, and gained no goodput.** The old SDK retried every refusal until its timeout. A refused write
also cost more than an applied one: `CompletableFuture` wrapped each refusal in a `CompletionException`, whose stack trace was 47% of the
event loops' time. `RequestException` has no stack trace, so the wrong guess was that refusals were already cheap. `Handlers` avoids the wrapper. Its gain was not
timed apart from the SDK's.

The second of tolerance has a price. In the fifth to eighth second of an overload, applied writes still had a p99 of 6.1 s, and lookups 2.6 s,
while the backlog of the start drained.

## Waiting lookups

Their capacity is that of the workers. One run with 40 slots of 20 ms, which repair about 1,900 facts a second, `wait_ms` of 1,000, and evidence that changes every second:

| Offered, lookups/s | 1,000 | 4,000 | 10,000 | 1,000, the next 4 s | 1,000, 4 s later |
| --- | --- | --- | --- | --- | --- |
| VALID/s | 1,047 | 1,585 | 1,675 | 1,148 | 998 |

Priority ends with the last waiter, and the repair policy takes the newest awaited facts first. **The excess is not refused early:** it gets STALE when its
wait ends. An early answer needs a prediction of the wait, and none was built. The leader's rate of finished waits would mispredict a burst on idle workers, and
its count of awaited facts includes those that have no worker. A wrong prediction would end a wait that was about to succeed.

## Clients that exit

Clients started 786,000 lookups that waited for 120 s, and exited. The leaders had no waiter 2 s later, and lookups of a VALID, an absent and a STALE fact succeeded.

## Not measured

Defines use the same `RequestQueue` as writes. Its unit test covers 2 and 5 times the capacity of a modelled server, but no real run overloaded defines.
