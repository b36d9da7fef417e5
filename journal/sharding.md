# Sharding

## Problem

One rate change stales 250,000 quotes on every shard, and facts depend on facts of other shards. A write
must be acknowledged in milliseconds, and no lookup may miss it afterwards.

## Options

| Option | Why not, or why |
| --- | --- |
| Shard the evidence with the facts | A lookup would need a barrier with every shard in its closure. Not built. |
| Mark dependents in the write's transaction | The PostgreSQL baseline does this, and acknowledges after 611 ms at best. |
| Copy all evidence to every node, and hash facts to shards | Chosen. A storm's write is one log entry: 2.7 to 8.1 ms in nine storms. |

Keys hash to 16,384 slots with CRC-32, which every language has. Slots map to shards in ranges, so a split
would need no format change. No split is implemented.

## Inputs on other shards

A copy that is current is the newest, so a leader reads input facts from any local replica, without a
message. With three nodes and three replicas that covers almost every input. Only a stale or remote input
gets a watch at its leader. [scale.md](scale.md) has the figures where most inputs are remote.

## How many shards

The first guess was four per node, for more leader threads. That was wrong for latency: each group adds
fsyncs and thread wake-ups for the same work. One run each, on a busy machine, with 1.25 million facts and
the pacing of [batching.md](batching.md), fourth storm:

| Shards on three nodes | Recovery over the floor | Lookup p99 | Stale hit p99 |
| --- | --- | --- | --- |
| 12 | 1.49 | 341 ms | 749 ms |
| 6 | 1.23 | 60 ms | 267 ms |
| 6, and fewer I/O threads | 1.16 | 102 ms | 328 ms |

The machine's other load changed between these runs, so they show only a direction. The default is two per
node. It costs parallelism: peak commits were 311,000 a second with 12 shards in one run, and
[baseline.md](baseline.md) has the figure for 6.
