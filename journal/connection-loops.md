# Connections that change their thread

## Problem

Client connections had eight threads of their own. At 60,000 lookups a second each handled about 500 events a second, so nearly every message woke one, and then woke the node loop or a shard.
With the new Raft core, those threads and the node loop used 102 of 282 CPU seconds of `fulwood-small.json --duration 34`. Putting all connections on the node thread saved 48 s, but that
thread was then 66 to 79% busy, and the first storm's p99 rose from 31 to 88 ms. Peak lookups need all eight threads.

## Design

gRPC keeps a connection's event loop in final fields, so Netty's own re-registration cannot move it. Each connection therefore has a `ConnectionLoop`: an event loop without a thread, which runs its tasks in
slices on a `LoopThread`, and re-registers its socket when it moves.

| Pool | Connections | At low load | Under load |
| --- | --- | --- | --- |
| Clients | All at first, and for good after a lookup, a write or a read of evidence | The node thread, which runs the barrier | 1, 2, 4 or 8 `client-io` threads |
| Workers | Those with only worker or subscriber streams | The first shard thread | 1, 2, 4 or 8 `worker-io` threads |

`PoolSizer` doubles a pool when a thread is over 70% busy for two periods of 10 ms, and halves it after 500 ms if the rest would be under 50%. Lookups keep their state on the thread that read them, so a move does not touch it.
The root group's Raft messages and forwarded writes have a link between the node threads.

| Option | Verdict |
| --- | --- |
| Choose a connection's thread when it is accepted | Its load and its kind are unknown then. |
| One balancer for connections and shards, by the load of each | It needs a measurement for each of thousands of connections. Round robin over a power of two needs none. |
| Each thread runs its own barriers | Not built. A round costs two messages and two wake-ups, as much as the two hand-offs that it would save, and commits now share the rounds of lookups. With several threads the rounds would multiply. |
| Clients on the shard thread too | The first steps of a storm take milliseconds, and would delay VALID lookups until the pool had grown. |

## Costs, and what was not measured

[pacing.md](pacing.md) has the runs. The moving connections were timed only together with the pacer, and at 60,000 lookups a second only the workers' pool stayed on its home thread.

- Until a pool has grown, which takes 20 ms of overload, TLS handshakes and the parsing of large requests delay the node's barriers.
- A shard's long step delays the heartbeats of the workers on its thread. The thread reads its sockets before its next timer, so their leases survive.
- The gaps after the loss of the root leader, TLS, slow syncs and a node with 2 cores were not timed. `factd verify --seed 7701` with seven kinds of fault had no violation.
