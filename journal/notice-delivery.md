# Delivery to many or stalled consumers

## Many subscriptions

With 1,000 consumed subscriptions, a storm of 250,000 facts stalled the cluster. Reading the code showed four costs that grew
with the number of subscriptions. They were fixed together, so the gain of each was not measured alone.

| Cost | Change |
| --- | --- |
| Each subscription decoded its own copy of every batch. | Subscriptions share a cache of 2 MiB of batches. |
| Each could have 4 MiB unacknowledged in each shard. | They share 32 MiB, and a batch ends at 32 KiB. |
| Each log entry and each acknowledgement sent everything to every subscription, in one task. | Subscriptions are served round-robin: 8 sends in a task and 64 in 10 ms. A send merges the batches that have accumulated. |
| Each cursor searched all subscriptions for the slowest, on every replica. | Subscriptions are sorted by cursor. |

Afterwards, in one run on three nodes with 2 GiB heaps, the storm finished with 100 and with 1,000 subscriptions, with no
election, and all 250 million notices were acknowledged. Other processes kept the machine busy, so the run gives no times.

## Disjoint prefixes

`experiments/fleet/NoticeLoad.java` times a put to its notice at 200 changes a second. In 0.5.0 a subscription without a match used one of a tick's 64 sends. Making that cheap was not
enough: every log entry still queued all 1,000, and each shard logged 10,000 cursors a second. Now an entry's batch is tested against the prefixes in one loop, and only 32 cursors in
100 ms advance over skipped notices alone. An index of the prefixes was not needed.

| Median with 1,000 subscriptions; with one, ms | 3 shared cores, one run | 6 cores, three alternating runs |
| --- | --- | --- |
| 0.5.0 | 116; 13 | 98, 96, 96 |
| A skip costs 1/64 of a send | 17; 5.8 | |
| The loop and the fewer cursors, measured together | 7.1 and 7.9; 5.7 | 7.9, 7.4, 8.3 |

## A backlog was sent at the rate of acknowledgements

A feed left the queue after each send of 32 KiB, and only an acknowledgement, a log entry or the timer of 100 ms queued it again. The window of 4 MiB never filled.
It now stays in the queue while it can send. [The Kafka sink](kafka-sink.md#speed) found this, and has the gain.

## Stalled consumers

| Option | Verdict |
| --- | --- |
| The SDK closes its streams when a handler runs too long | It covers one SDK, and neither a paused process nor a forgotten manual acknowledgement. |
| The server ends the stream | The consumer reconnects and gets its shards back. A lone, slow consumer would only be disturbed. |
| The leader skips a consumer that has acknowledged nothing for 30 s, until it acknowledges again | Chosen. |

The state is kept for each shard, so it also covers a consumer that neglects only one. A late acknowledgement still counts,
and a wrong suspicion costs only repeated notices.
