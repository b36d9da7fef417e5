# The outbox

## Problem

Every commit needs a notice that survives failover and log compaction, for a subscriber that may be absent for hours,
without unbounded memory and without a second fsync.

## Options

| Option | Verdict |
| --- | --- |
| Keep the Raft log until every subscriber has passed | A notice is about 25 bytes and its commit about 330, and an absent subscriber would stop compaction. |
| RocksDB, with checkpoints in snapshots | A second storage engine for an append-only queue. Not built. |
| Scratch files that snapshots copy | Chosen. |

The leader encodes one batch of notices into each log entry, and replicas append those bytes to a file with no fsync.
The log and the snapshots already make them durable. A snapshot copies the unacknowledged batches. The next snapshot
is due only after as many log bytes as the last one had, so a backlog does not multiply the write volume.

The file cost a write on each replica and a read for each subscriber, for every log entry: 7% of the shard threads' samples in a
storm. The newest 1 MiB now stays in memory, so a subscriber that keeps up causes no file operation. In a run with three storms, server
CPU was 175 s without the buffer and 170 s with it (one run each, the first with a host wait of 23 s, so the gain is an upper bound).

A fact's version is its notice's position in the shard. One number thus serves as version, cursor and
acknowledgement, and is never reused after a delete.

Cursors are logged at most every 100 ms, so a failover repeats that much. A run with a partition and a wiped node had
203 duplicates among the notices of 544,307 commits, and none missing.

Consumers that share a subscription split its shards, which keeps the order of each fact without any coordination.

## Bugs

A delayed copy of an unsubscribe could delete a newer subscription of the same name ([simulation.md](simulation.md)).
Deleting and creating one in the same entry stopped the node ([review.md](review.md)).
