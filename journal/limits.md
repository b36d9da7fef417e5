# Limits that were missing

These gaps were found by reading. No option here was chosen by measurement.

## Backpressure on definitions

A stale fact is a task on its leader's heap, and `define` does not wait for repairs, so a load could exhaust the heap
([scale.md](scale.md) has a backlog of 950,000).

| Option | Verdict |
| --- | --- |
| Pace definitions to the repair rate | Programs define millions of facts before they start a worker, or have slow functions. Their chunks would time out. |
| Refuse at each shard's leader | A request spans shards, so `OVERLOADED` would no longer mean that nothing changed. |
| Refuse at the receiving node, on a flag in the heartbeats | Chosen. It adds no round trip, and is late by one heartbeat. |

The default limit follows the heap, and only prevents its overflow: with a heap of 512 MiB, a load stopped at 1,050,000 facts and
236 MB of live objects. A low `max-stale-facts` paces a load, but stops one that defines
dependents before their inputs, so it is no default.

## Function names

A leader kept a state for every name that it had seen. A registry in the root log would bound the names exactly, but changes replicated
state, and needs a way to retire a name. The limit is instead on names in use: near it a leader forgets the others, and the receiving node
asks the leaders before it sends a definition.

## Streams

`maxConcurrentCallsPerConnection` alone makes a client queue a call in silence, for ever if the open ones are streams. So an interceptor
refuses streams, and the HTTP/2 limit is higher and bounds unary calls.

## A closure above 64 MiB

A watch update carried all segments of its closure, and the transport dropped it. `WideClosureTest` reproduced the endless wait with 69 MB.
A FAILED status at a limit was rejected: the same fact succeeds where its leader has a replica of the input, so placement would decide.
The receiver now requests parts, children first, because its sweeper drops a segment whose child is missing.

## Awaited results

`ResultQueue` served other results only while no awaited one was queued. Awaited leases are granted again as fast as their results are
judged, so nothing bounded that wait. It was not reproduced on a cluster. After seven overtakes the oldest other batch now counts as awaited.

## Hash collisions

The docs claimed that one key never returns the value of another. Rereading every map that is keyed by a hash found two exceptions, and
`HashCollisionTest` reproduced both. A watch delivered one fact's record to a reader of the other key, and two function names shared their
workers. Updates now carry the key, and functions are keyed by name. Neither cost was timed. A restore's `InputGraph` could also take the
other fact's version for an input's, and so miss a dangling commit; it now keeps the lower one.
