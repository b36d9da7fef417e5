# Read counts

## Problem

A storm should repair the most-read facts first. A shard leader saw only the lookups that were not VALID, so it learned that a fact was popular only after a client had found it stale.

## Options

| Option | Assessment |
| --- | --- |
| A sketch on each node, sent to the leaders | A sketch for hundreds of thousands of keys is larger than the samples of an interval, and every leader would merge one for each node. Not built. |
| A counter in each fact record | Lookups read records without locks, and each replica would count only its own share. Not built. |
| Samples sent to the leader, which has the only sketch | Chosen. |

`ReadSampler` sends the first 32,768 key hashes of every 500 ms, in one message for each shard. That bounds a node's samples at 512 KiB/s at any lookup rate.
`FrequencySketch` has at least two one-byte counters for each fact of the shard, up to 4 MiB, and halves them after one sample for every two counters. A new leader starts with no counts.

In `FrequencySketchTest`, 100,000 samples of a Zipf load on 250,000 keys give a count to over 95% of the 3,000 hottest keys, to under 6% of the 50,000 coldest,
and to under 2% of keys that were never read. The time of one read of the sketch was not measured.
