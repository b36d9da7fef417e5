# The status page, and HTTP calls between nodes

## Problem

On-call staff had only `factd status` and Grafana, and `/` returned NOT_FOUND. Separately, an HTTP acknowledgement got 409 on any node but that of its stream, so it failed behind a load balancer.

## The page

It is three static files without a library or a build step. A page that calls each node needs CORS and a route to every node, so `GET /v1/cluster` asks the others over gRPC, with the
caller's token. A node that does not answer within 3 s is shown as such. The calls that need shard leaders run apart, so an outage does not freeze the overview.

Charts that the browser accumulates are empty just when someone opens the page after an alert. So each node keeps 360 samples, taken at multiples of 5 s of the wall clock, and the page adds them up.

A storm's cause comes from the leader's table of causes. The author of the write is not shown, because evidence does not store one.

## Acknowledgements

| Option | Result |
| --- | --- |
| A call to the shard's leader | It knows what it has sent to a node, not what that node has sent to its client. It would accept a version that is still in a buffer. |
| A signed cursor in each event | Needs a shared key, and changes the request. |
| Ask all nodes | Chosen. The node with the stream applies the same check as before. It costs one small call for each other node, and only when the stream is elsewhere. |

If no node accepts and one does not answer, the result is 503, not 409, since that node may have the stream.
