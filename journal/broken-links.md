# Broken links

## Problem

When two of six servers could not reach each other, repairs stopped on all six, in four of four trials. Raft tolerates such a link, but shard leaders
exchange inputs, and nodes forward lookups and writes, only on the direct link.

## Options

| Option | Assessment |
| --- | --- |
| Each state machine retries through another node | Four mechanisms for one fault. Not built. |
| One end of the link gives up its leaderships | It still cannot forward a lookup or a write to the other end. Not built. |
| Link-state routing with periodic probes between all pairs | The probes of a node grow with the cluster. Not built. |
| **The transport probes a silent peer, and routes through one relay** | Chosen. A link with traffic in both directions costs no probe. |

`RouteTable` has no I/O, so the simulation runs the production code. A relayed frame carries its origin's cluster uid, and only members may
relay: otherwise a node with an empty disk could connect two clusters, and a removed node could name a member as the origin.

## Results

On six separate servers, three storms with a broken link took 1.17 to 1.19 times the floor, as without a fault. In two runs on five local nodes, the longest gap in commits
during a cut was 211 and 284 ms.

## What went wrong

- **Routes to a lossy node changed constantly.** With 20% loss, every path stalls in turn for a TCP retransmission, and the lossy node logged 128 new routes in 18 s.
  A relay is now replaced only by a path that is 500 ms ahead. A second run had 39 in 20 s.
- **A full link looks broken.** During a bulk load, a few links were silent for long enough to be relayed. That reorders messages, which every receiver tolerates.
- **Tests relied on one dropped link** to isolate a follower. Fault injection can now disable the relay.

## New addresses

A node that returned with a new IP address was ready 30 s late, because the JVM of each peer cached the old one. The cache now lasts 1 s, and
the node was ready after 3 s, against 6 s in the same run with its old address.
