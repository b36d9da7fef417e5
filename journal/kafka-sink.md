# The Kafka sink

## Problem

A sink of 30 lines, run twice with one instance paused for 40 s, left 9,265 of 20,735 keys with an outdated last record. The paused instance
sent its buffered records after the other had taken over its shards. Notices also repeat after every reconnection, so even one instance
briefly sets a key back to an older version.

## Fencing

| Option | Result |
| --- | --- |
| A transactional id for each shard | Scales with instances, but a split gives keys to a new id, which does not fence the parent's paused producer. |
| A Kafka Connect source task | Exactly-once needs to resume at any offset, but an outbox only has its cursor. It also adds a Connect cluster. |
| One transactional id for the topic | Chosen. One producer is the limit of a topic; several prefixes can have several sinks. |

`initTransactions` completes or aborts the previous transaction before it returns (its Javadoc in 4.4.0). The sink reads its state and opens its
streams only afterwards. It never aborts: after a timeout of `commitTransaction` the outcome is unknown, and an abort is not allowed. So any error
closes the producer, and the next term reads the outcome from the state topic.

Two instances under a supervisor would fence each other in turns. A consumer group on the state topic's one partition elects one. The election
carries no safety. All instances use one `consumer_id`, so the new leader's streams replace those of a paused one, which would otherwise keep
half of the shards for the 30 s of the acknowledgement timeout.

## Repeated notices

| Option | Result |
| --- | --- |
| Publish them again | The last record is right in the end, but a consumer sees an older price in between. |
| The last version of each key, read from the topic | 640 MB for 40 million keys, and a failover reads the whole topic. |
| The last version of each shard | Wrong at a split. The child repeats its parent's unacknowledged notices, and then both use the same new numbers. |
| The last version of each slot | Chosen. A slot is in one shard at a time, and its versions only increase. 128 KiB. |

Offset metadata of a consumer group would need no second topic, but holds 4 KiB by default and expires after 7 days. Writing all slots in each
transaction costs up to 100 KB, so a record has only the changed slots, and every 256th is a checkpoint.

## The current state

Subscribe, scan, consume has a gap in order: the scan returns version 100 of a key, and the subscription then delivers 90 and 100. Holding such
notices back until the stream has passed the scan deadlocks at the window of 4 MiB. A start version from the node status can come from a deposed
leader, and then loses a version. So the shard decides: `ScanFactsRequest.subscription` leaves out each version after that subscription's cursor,
and the sink acknowledges nothing during the scan.

The sink never asks whether there was a recovery. It stores the subscription's ids, and synchronizes whenever they differ. That also covers an
operator's unsubscribe, and a paused instance that resumes just before its own.

A STALE fact is published with its last commit. After a recovery all facts are STALE, and tombstones would remove every price downstream.

## Partitions

After partitions are added, a key's new records would go to another partition than its old ones, which stay for ever. A tombstone in the old
partition could be consumed after the new value. The sink therefore keeps the partition count of its first start.

## Speed

The target is 300,000 notices a second. With one thread, the sink published 237,000, and copied the current state at 77,000 records a second (one run, 32 vCPUs). That thread built the records,
compressed them inside `send`, and then waited for the commit. The scan had one page in flight.

Now a transaction collects its notices first, and encodes the partitions in parallel; the order within a partition stays. Eight pages are in flight. In three runs the scan reached 208,000 to 294,000, but the
notices only 249,000 to 264,000.

The next guesses were all wrong. Another collector, a bounded queue, smaller transactions, larger batches and socket buffers, and no compression each gave 256,000 to 273,000. A count of the
transactions showed why: each had 3,000 notices instead of 80,000, so the sink was waiting. The nodes sent [one batch for each acknowledgement](notice-delivery.md#a-backlog-was-sent-at-the-rate-of-acknowledgements).

With that fixed, three sinks in turn drained 3 million notices each at 274,000, 604,000 and 696,000 a second, in 37 transactions. That was a variant of the benchmark with 500,000 rows and one topic for each sink,
and it did not alternate with the old build. The slow sink spent 4.5 of its 10.7 s in collections, and the others 1.2 s. The host withheld 41 s of CPU time during the three, which may be the cause.

## The queue

`NoticeFeed`'s queue held every shard's whole window as parsed objects, and a repeated window had no bound at all. It now blocks the consumer at 1 MiB, and flow control then pauses the nodes.
The limit applies only once every shard has named its subscription id: a paused stream would not deliver the id that the sink is waiting for.

The benchmark also gave the connectors a worker's JVM options (4 collector threads), and not those of `bin/factd`. Both builds below have the latter. The runs alternated on 32 vCPUs, each with a backlog of 3 million
notices of 500,000 facts. The unbounded build skipped the phases of the source and the latency.

| Queue | Notices/s | Sink's CPU s | Sink's peak RSS, MiB (`-Xmx4g`) | Host wait, s |
| --- | --- | --- | --- | --- |
| Unbounded | 484,000, 695,000, 635,000 | 54, 40, 43 | 3,206, 2,967, 3,052 | 15, 2, 13 |
| Bounded | 640,000, 740,000, 591,000 | 42, 36, 41 | 1,485, 1,352, 3,446 | 15, 1, 28 |

All six runs meet the target, and the ranges overlap, so the bound shows no gain in speed. It stays as a limit on memory. The earlier slow run did not recur; the JVM options were not measured alone.

In the bounded runs, the source caught up with transactions of one row at 49,800, 93,800 and 56,800 rows/s, so one run missed its 50,000. The fast run is the one that the host did not delay.
