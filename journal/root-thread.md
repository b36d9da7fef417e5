# The root leader's thread, and fair shares for writers

## Problem

On 24 servers, 53,500 to 73,500 of 102,000 single writes a second succeeded, and a storm's own write took up to 8 s or timed out ([time-breakdown.md](time-breakdown.md)).
The root leader's node thread was saturated at 10.6 to 12 µs a write, and that of every other node was 45% busy. The aims were that all writes succeed, that a light client's write takes at most 250 ms
beside three times the capacity, and 3 µs a write on that thread.

A profile with kernel stacks showed that only 12% of the leader's thread changed the table and the retry history. Most of the rest was first touches: a write was nine protobuf objects that another core had built,
and seven stages each missed the cache on them. `isDeployment`, which reads one hash, took 2.8%, and `hashWriteId` 3.4%.

## Roofline

A put needs the slot and the cell of its record, and a sixteenth of two lines of the retry history. With overlapping misses that is about 0.1 µs. Copying its 80 bytes four times and decoding and encoding a row are about 400 instructions,
another 0.1 µs. The leader also reads three lines that another core wrote. So the limit is about 0.3 µs on the machine of the measurements below, and twice that on the virtual servers.

## Design

**Fair shares.** There are three places where a write can wait, or be refused, because of other clients.

| Queue | Rule |
| --- | --- |
| The node's `RequestQueue` | Deficit round robin by client id (`FairQueue`). A client with nothing queued and under 1/64 of the window in flight passes a full window. Only a client with at least the mean backlog is refused. |
| The node's limit of request bytes | A client with a backlog cannot take its last quarter. |
| The leader's `WriteBacklog` | Half of the next entry is filled in arrival order, and the rest by round robin when the entry is built. |

The backlog lies after the `WriteSequencer` and before the `WriteCoalescer`. A resent write thus never enters it twice, each client keeps its order, and a group of held writes, which mixes clients, is never reordered.

The window used to take any completion as the end of all earlier requests. With reordering, one light client would have opened it for all the others without bound, so it now counts by client. Its probe,
an empty write, waits for as many bytes as a single queue would have had before it. An expiry [waits for the writes of its key](bugs/expiry-overtakes-queued-renewal.md).

**Writes stay encoded** (`FlatWrite`). The connection's thread encodes a write, and the node thread copies those bytes into the entry. Every node scans the entry instead of parsing it. The log and the messages have the same bytes as before,
so no feature level is needed. A write with conditions, a stage or previous sequences stays a message. `FlatWriteTest` compares the scanner with the parser, also on damaged entries.

- The maps of pending and queued writes have a block for 32 consecutive sequences (`WriteIdMap`), and the retry history remembers its last search.
- While entries arrive, a write is neither scanned nor resent until it is twice as old as the last completed one.
- The connection's thread builds the responses.
- The hot keys are in one array, and expire when they are read. Each tick had scanned all of them.

**Applying.** Plain rows are stored in groups of 16 under one lock, because each lock waited for the previous record's store. Expiring puts take the same path. The compaction, which follows the first change of each record,
tests a handle against a bitmap of the evacuating pages. It had made two searches for every record of the table, to move 3% of them.

**The SDK.** At 12,500 writes a second, a client sent a message for every few writes, and the messages cost more than the writes. `WritePacer` spaces them. A client that had abandoned one write also made every node record a fence for each later write,
for ever. The fence only orders a condition against a change, so it is now sent only if one of the two writes has a condition.

## Results

**On 24 virtual servers,** with `experiments/time-breakdown/full-traffic-small-data.json`. These are single runs of builds that also had other changes, and the hosts differed, so they show no change's own gain.
The write path is the samples of admitting, ordering, decoding, applying and compacting. The rest of the thread is barriers and sockets.

| Build | Stolen, mean server | Writes/s of 102,000 | Write p50, ms | Leader's thread, µs a write: all; write path | A follower's |
| --- | --- | --- | --- | --- | --- |
| `ef6abe49` | 15%; the leader 1 to 2% | 73,500 | | 10.3; 7.9 | 5.9; 2.4 |
| `8b5f0906`: fair shares, encoded writes | 19%; the leader 25 to 44% | 82,300 | 908 | 8.4; 5.7 | |
| `c1fc3a85`: grouped rows, responses, compaction, a window of 32,768 | 7%; the leader 1 to 4% | 102,000 | 35 | 5.6; 2.8 | 4.3; 1.6 |

The second run was bound by the window: 16,384 writes at 200 ms. Its storms' writes took 204 to 272 ms. In the third they took 199 to 419 ms from their scheduled time, but the benchmark logged their sending only 13 to 44 ms before the acknowledgement.
Its coordinator collected garbage every 2.5 s, in step with the storms. It kept every write in a linked queue, which a collector copies on one thread, and now uses an array. That change was not timed by itself.

**On one machine,** with `experiments/evidence/measure_writes.py bin/factd 3 9 bulk=2000000 single=2000000 offer=900000` on 8 cores of a busy machine, the builds in turn. Each number is one run.
`single` is the first 2 million writes, so it includes compilation and most records' first change. `offer` has eight clients that offer about 855,000 writes a second, and a light one with a write every 50 ms.

| Build | Single: leader's thread, µs | A follower's | Overload: goodput, thousands/s | Light client's p50, ms | Its slowest of about 195 |
| --- | --- | --- | --- | --- | --- |
| `ef6abe49` | 4.67, 4.68, 4.37, 4.89 | 3.31, 3.33, 3.03, 3.49 | 149, 134, 143, 139 | 306, 368, 391, 224 | 2,358, 3,970, 3,814, 3,899 |
| Fair shares | 4.54 | 3.21 | 170, 151* | 101, 112* | 334, 283* |
| Encoded writes | 2.84, 3.40, 4.47* | 2.23, 2.78, 3.83* | 359, 308, 325* | 50, 57, 55* | 210, 273, 280* |
| Grouped rows, responses, a window of 32,768 | 3.87 | 3.23 | 381 | 92 | 326 |
| The compaction's filter | 3.08, 3.05 | 2.49, 2.56 | 322, 321 | 110, 111 | 312, 382 |
| The final window | 3.51, 2.98, 3.27 | 2.91, 2.47, 2.62 | 296, 303, 328 | 68, 64, 56 | 251, 207, 324 |

The runs with * offered 600,000 a second, and those of encoded writes also had a profiler. The host moves a run by up to 40%, so only the first two steps' gains exceed the noise.
Once compiled, the leader took 3.83 µs before and 2.36 to 2.45 after, at 239,000 and 326,000 to 354,000 writes a second. An overload thus cut the old goodput to 60% of its peak, and leaves the new one at its peak.
On 24 servers, the compaction fell from 9% of a follower's thread to 3%. Bulk loads show no change: 2.0 to 2.9 µs a record before, and 1.9 to 2.9 after.
The phase `expiring=1500000` made 176,000 puts a second before (one run), and 202,000 and 203,000 after. It includes compilation. The expiries still take the general path.

Not timed by themselves: `WritePacer`, the omitted fence and the rule for resends. The `fenced` phase cost the old leader 4.5 to 4.8 µs, against those 3.83.

## What stands in the way

- **3 µs on the leader's thread is met only by the write path, on a quiet host.** Half of that thread now runs barriers and sockets. Applying takes 1.1 µs there and 0.9 µs on the one machine, against a limit of 0.2. A record is searched five times,
  and each access checks a lock's stamp. One search would need the table to expose its slots.
- **Every node applies every write on one thread,** also when it catches up after a restart. A higher write rate thus lengthens a restart.
- **The light client's slowest write exceeded 250 ms in most runs.** It waits for the entries in flight, which are one queue: 16,384 writes, or 50 ms at full speed, and longer during a pause or on a slower leader. The pauses were not traced.

## What was rejected, and wrong guesses

- **A batch as the unit in every stage,** with columns in place of an object for each write. Holds, retries and `previous_sequences` act on single writes, so each stage would need two paths. One small object beside its bytes has most of the gain.
- **Fair shares by origin node at the leader.** The window's accounting could have stayed. But the SDKs send all writes to the leader's node, so there would be one origin.
- **A window of 32,768 writes everywhere.** On three nodes it doubled a light client's latency under overload (p50 92 to 111 ms against 50 to 57), because the entries in flight are one queue. It now grows only with the cluster.
- **A window that follows the commit latency.** Not built. On the virtual servers the latency varies tenfold with the hosts' load, whatever the window, so it would shrink when it is needed most.
- **Wrong guess:** a flat table would make repair reports cheap. On 24 servers they were still 16% of the leader's thread, with up to 72 × 1,024 keys on each tick. They fell to 0.4% when the shards began to group small changes, and so reported few keys.
