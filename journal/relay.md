# One reachable endpoint

## Problem

A worker or consumer needs a stream to the leader of every shard. Behind a port forward it reached one node of three, and silently got a third of the shards. Likewise, a node that the
workers could not reach kept its shards and got no work done. The options were compared by reasoning; the cost of the extra hop was not measured.

## Options

| Option | Verdict |
| --- | --- |
| Fail with an error | It is honest, but a load balancer or port forward stays unusable. |
| One stream, which the node fans out to all leaders | The simplest for a worker. But the node would have to merge leases, heartbeats and acknowledgements, separately for each kind of stream. |
| A tunnel over the peer connections | It needs its own flow control, and puts client load on the connections that carry heartbeats. |
| A gRPC proxy that a header selects (chosen) | It knows no message type, and works for every call. An SDK adds one header. |

## Decisions

The relay passes the client's token on and has none of its own, so it adds no permission. It connects only to members, and relays a call at most once.

The SDK changes a route only when the relay answers and the direct connection stays silent for another 600 ms. Silence alone is not enough: a paused node is silent on both routes,
and ending its streams would void leases for nothing.

The relay obeys injected partitions. Otherwise a worker pinned to a node on the minority side would reach the majority through a path that a real partition cuts.
