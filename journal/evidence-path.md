# The path of an evidence write

## State before puts without objects

Three nodes on a quiet 32-core machine. [A later step](#puts-without-objects) has newer figures. "Before" is the redesign before the first five steps. The rows with ranges are from three alternating runs; the others are single runs.

| Measure | Before | Now | Target |
| --- | --- | --- | --- |
| Single writes/s, each the first change of its record | 96-106,000 | 190-196,000 | 250,000: **missed** |
| Single writes/s, of records that have changed before | | 264,000 | 250,000 |
| The same with 1,024 shards | | 185,000 | 250,000: **missed** |
| A follower's CPU time for a single write; of that, its root thread | 10.2-11.2 µs; 5.7-6.1 | 4.3-5.2 µs; 3.2-3.5 | |
| Bulk load, records/s: the first 2 million; 17 million | 222-327,000 | 465-469,000; 569,000 | 1 million: **missed** |
| Bytes for a key of 13 and a value of 32; after its first change | about 109 | 81; 97 | 80: **missed** |
| Slowest lookup beside a staged write of 100,000 rows | 407-651 ms | 188-389 ms | no wait: **missed** |
| Restart with 17 million records, directly after their load | | 16.4 s | 8 s: **missed** |
| `inventory` with 55,818 writes/s: notice p50; p99 | | 119 ms; over 1% of the writes failed | p99 of 100 ms: **missed** |

These writes come from a plain stream and cause no repair. `factd bench --peak`, which sends them through one SDK client and repairs their dependents, was not run again.

In `inventory`, servers and workers used about 900 CPU seconds for a run of 30 s, so the machine was saturated, and the lookup p99 was 61 ms. By the costs above, the writes themselves take about one
core of it; the rest goes to 112,000 repairs a second on 400 workers, and to the lookups. The cause of the failed writes was not isolated. One client sends them all, because their family also has
storms, and one client ends near 45,000 a second. In a small saturated run, at most 139 writes were held at a time.

The next steps, by the root thread's profile:

1. A record moves to a larger cell at its first change, and a compaction follows. That is 1.3 µs of 4.9. A table from revisions to times would let a row store one number in place of four, and keep its cell.
2. In a bulk load, a fifth of the time grows the slots, and most of that is page faults. Another thread could prepare the next partition.
3. The rest has no peak: about 15 short-lived objects for each write. Only a path without them, or several threads, can reach 1 µs.

## Method

`experiments/evidence/measure_writes.py bin/factd NODES SHARDS PHASE...` starts nodes without facts, and sends writes on one plain gRPC stream. Keys have 13 bytes and values 32. A bulk write has
1,000 new keys. A single write replaces a random record; 250 share a message, and 4,000 are outstanding. The script prints the CPU time of each group of threads.

The root's thread has 4 µs for a single write at 250,000 a second, and 1 µs for a bulk record at 1 million. The work that cannot be avoided is two cache misses, which overlap within a batch, and
three copies of 60 bytes: about 0.1 µs.

## Each step's gain

One node with 9 shards and 2 million records, on 4 cores of a busy machine that also ran the client. All builds ran in turn, three times. The figures are µs of CPU time: the median, and the range.
The bold ones are those that the step was meant to change; the others show the noise.

| Build | Single: root | Single: shards | Single: client I/O | Bulk: root | Bulk: shards |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 9.3 (9.2-9.8) | 1.5 (1.4-1.7) | 2.8 (2.7-2.9) | 3.8 (3.1-4.1) | 1.5 (1.2-1.8) |
| The redesign, before these steps | 10.0 (8.5-10.3) | 3.9 (3.8-5.6) | 3.3 (2.8-3.4) | 3.4 (3.4-3.6) | 5.5 (5.3-5.5) |
| 1. Flat changes | **7.2** (6.9-7.7) | 4.0 (3.9-5.5) | 3.3 (3.2-3.4) | **2.4** (2.0-2.8) | 6.2 (5.5-6.2) |
| 2. Blocks in the history | **5.8** (5.2-6.3) | 4.0 (3.8-4.8) | 3.2 (3.1-3.5) | 2.2 (2.0-2.6) | 5.9 (5.0-6.3) |
| 3. A filter for each index | 6.3 (5.0-7.1) | **0.5** (0.3-0.6) | 3.5 (3.0-3.9) | 2.7 (2.0-2.8) | **0.4** (0.3-0.5) |
| 4. One admission for a message | **5.1** (3.6-5.4) | 0.5 (0.3-0.6) | **2.3** (1.7-2.3) | 2.7 (2.0-2.7) | 0.5 (0.3-0.5) |
| 5. One slot for a key | **5.0** (4.7-5.4) | 0.5 (0.4-0.7) | 2.2 (2.0-2.5) | **2.4** (2.1-2.8) | 0.4 (0.3-0.5) |

**The regression against 0.5.0 was in the shards.** Since every replica has a reverse index, each changed key was searched twice in each shard, as a leader and as a replica, and each search first
read the key's version. The root's thread had hardly changed.

1. **Flat changes.** The thread that receives a write hashes and encodes its changes (`FlatChange`). The leader reads only the hashes, and decodes an entry on trial only if it has unknown fields.
   A node reads each published row once for an entry (`PendingRow`), where it had read it three times and built strings for the keys.
   The plan was a buffer with no object at all. The id and the conditions stayed in a `WriteRequest`, because parsing takes only 5% of the root's thread, and so all writes have one code path.
2. **Blocks in the history.** See below.
3. **A filter for each index** (`PrefixFilter`). A shard drops a changed key in about 2 ns unless it may have a posting. The plan was one counting filter for each loop. Shards move between loops,
   and a shared filter needs atomic updates on the commit path, so each index has its own. The cost therefore still grows with the shards of a node: 7 µs for a write with 1,024, spread over the
   shard loops. Past that, the node needs one table from a prefix to its shards.
4. **One admission for a message** (`WriteBatch`). Writes of evidence share one queue entry, and those that end together share a response. A future for the whole batch would make all wait for a held write.
5. **One slot for a key,** with hash, handle and version. The row omits its version and every field that has its usual value. A record takes 81 bytes in place of about 109, and 97 after its first
   change, which adds its times. The guess that this also saves time was wrong, or the gain is below the noise: the slots are denser, so searches are longer.

Three smaller changes were not timed alone. The times in a row have a fixed width, so that it keeps its cell. A snapshot's set of changed keys is a `LongTable`; as a set of boxed longs it took 41% of
the snapshot's thread. The table is compacted in steps of 4,096 records, not 49,152.

## Puts without objects

After those steps the root thread's profile had no peak. A put allocated about 1 KB, so the slots that an entry had prefetched had left the cache before it published its rows.
`PlainPuts` handles the common write in one pass over bytes: it reads the old row, encodes the new one and stores it, while the prefetch is still recent.

It is a second implementation of a put, so it takes only cases that need no decision. The entry must consist of unconditional puts and deletes of evidence, without system keys. The write must give
new values to live or absent records without a deadline, and no other change of the entry may name its keys. Everything else takes the general path, also within one entry.
`PlainPutsTest` sends random histories through both paths, and compares the responses, the rows and the history byte for byte.

| Three nodes on the quiet machine, three alternating runs | Before | After |
| --- | --- | --- |
| Bulk records/s: the first 2 million | 253, 410, 409 thousand | 540, 483, 488 |
| The next 6 million | 485, 631, 603 | 803, 765, 771 |
| Single writes/s: the first 2 million | 217, 184, 203 | 224, 254, 243 |
| The next 2 million | 240, 215, 201 | **193**, 280, 238 |
| A follower's root thread for each of the last, µs | 2.8, 3.2, 3.4 | **3.2**, 2.4, 2.9 |

The host delayed the run in bold by 5.6 s of CPU time, and the others by less than 0.3. One run of the released code gave 690,000 records a second over 17 million, and then 204,000 to 215,000 single writes
a second, or 190,000 to 209,000 with 1,024 shards. **Both targets are missed.**

**The first version would have gained little in a large cluster.** It left every write with a claim or a fence to the general path. The profile of the full-size run showed `fenceAbandonedWrites`: once a client has
abandoned one write, all its later writes carry a fence. `WriteLoad` never abandoned any. With claims on the new path too, its `fenced` phase takes 6.0, 5.4 and 5.5 µs of the root's thread in place of 6.1, 7.3 and 7.2
(one node on a busy machine, alternating).

| What is left, as shares of the leader's root thread | Bulk, 1.3 µs a record | Single, 4.0 µs a write |
| --- | --- | --- |
| Prefetching, which is the wait for memory | 17% | 6% |
| Growing the slots, two thirds of it page faults | 19% | |
| Keeping the originals for a running snapshot | 14% | 2% |
| The rest of `applyEntry` | 34% | 28% |
| Encoding and decoding the entry | 5% | 19% |
| Admission, pending writes and responses | | 29% |

The roofline is 0.1 µs. A bulk load would reach 1 million records a second if another thread allocated the next partition and the snapshot's set were prefetched. Neither was built.
A single write is a protobuf object in five maps and queues on its way, and only a batch that stays flat from the socket to the response would remove that.

## Retries

A write that has left the history is never applied twice. Its `base_revision` precedes its revision, so it is below that of the last evicted result, and the retry gets `HISTORY_EXPIRED`. But 2^20
results covered only 4 s at 250,000 writes a second, and a client retries for 20 s: a failover would have left it with unknown outcomes.

Now up to 16 consecutive sequences of a client share an entry if they have one revision and result (`WriteResults`). That covers 67 s, or 33 s if some writes of each block are overwritten. Writes that
share nothing still get 4 s: those of clients with one write in flight, and puts that keep different versions. A map from each client to its ranges was rejected, because held writes arrive out of order,
and each would search a long list. Entries of formats 1 to 3 keep one result each, since a replay must refuse the same writes as the original did.

## Staged writes

The simulation sends them in 6 of 19 seeds from 24,000, with pauses between the parts, conditions, missing parts and expiring parts. The oracle checks each as one ordinary write. It found no bug.

**Lookups still wait while a large write applies.** That takes 2 to 3 µs for each row, and took 5.

Slices do not help. A barrier returns the highest revision that a majority has *received*, so a lookup waits for the whole entry however it is cut. Nor can a node apply it earlier, because a STALE answer
would reveal a revision that is not stable. To remove the wait, the rows must be invisible while they are written:

1. An entry announces the stage. Each node then expands it in slices, and stores each row in a second cell that only a side table names. The leader holds other writes to these keys.
2. A second, small entry evaluates the conditions, and publishes the side table with one pointer. Readers look there first, until a background pass has moved its slots.

That costs every version check a test of that pointer. It was not built.

## Restart

A restart loads the root snapshot on one thread, and then replays the log on the root's thread. In a restart of 25 s with 17 million records, the replay took 15 s. A group took a snapshot only when its
log was as large as its last one, and a write replays several times as slowly as a record loads. The root group now takes one after an eighth of that, and reads it without a lock, which had taken 19%.

| 6 million records and then 3 million writes, three alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| Restart, s | 17.1, 21.9, 20.8 | 10.2, 18.5, 12.8 |
| CPU time for a single write, µs | 8.2, 9.0, 8.7 | 10.4, 10.8, 9.2 |

With 17 million records and a restart directly after the bulk load, two such pairs, beside other work, showed no gain: 19 and 33 s before, 27 and 30 s after. A second restart 25 s later still took 27 s,
which is unexplained.

The price is more snapshots, at 1.2 to 1.8 µs of a background thread for each write. With 40 million records and 100,000 writes a second, one is due about every minute. During a bulk load they run without a pause, so the log still grows by two snapshots' time.
[restart.md](restart.md) continues from there.

## Where one copy on each node ends

| Resource | Measured | It ends at |
| --- | --- | --- |
| The leader's root thread | 3.6 to 4.9 µs a single write; 1.7 µs a bulk record | 200,000 to 265,000 writes/s, measured |
| Each follower's root thread, which also runs its barriers | 2.5 to 3.5 µs a write | A third of that thread at 100,000 writes/s |
| Each node's link | About 85 bytes a write | 21 MB/s for each copy that a node sends, at 250,000 writes/s |
| Memory | 97 bytes a changed record | 11 million records for each GiB: about 75 million beside 51 million replicas on 32 GiB |
| Restart | 0.3 to 0.5 µs to load a record, and 1.5 to 3 µs to replay a write | About 40 million records, if a node must vote within 40 s |

Only the first limit was reached; the others are extrapolated. The restart ends it first. 400 million records would take 36 GiB on every node, and minutes to load.

## Design for 400 million records and 1,000 nodes

Nothing of this is built or model-checked. A node has three costs for each record or write that it has no fact for: the value, the version, and the write's bytes. They go in that order.

**1. Values live on three nodes.** A record's *home* is the shard of its key. The root log still orders every write with its value, so atomic writes, conditions and holds stay as they are. The root
voters keep all rows, since they decide outcomes: 400 million take 39 GB, on five larger machines. They send the other nodes *outcomes* in place of writes: the revision, and the hashes that have a new
version. A home also gets its rows. A leader reads a value from its home as it reads a remote fact, at or after its own revision, and caches it by version. That adds a round trip to a repair, which
the home can save by pushing a changed row to the shards that have read it.

**2. A node keeps only recent versions.** A closure is current if none of its keys changed after its validation. Each shard already logs a watermark W: every fact that was stale at W is repaired or
marked. So a replica that has applied W needs only the changes after W, and an absent key means "not changed since W". This is rule 11 for all changes, not only deletes.

- A node drops the changes through the lowest W that its own replicas have applied. With W 10 s behind, 250,000 writes a second need 2.5 million slots of 26 bytes: 65 MB in place of 13 GB.
- A commit or a remote input that was read before the dropped revision is refused, as it is now after a sweep.
- A storm or a fact without a worker must not hold W back. After a bound, the leader logs stale marks, as a sweep does.
- A new or lagging replica needs the changes since *its* W. It takes them with the shard's snapshot, or answers nothing until it has applied a later W.
- A restart then loads no evidence table. That removes the longest part of it.

**3. Outcomes travel down the relay tree.** They take 8 bytes a change: 2 MB/s for each node at 250,000 writes a second, and 24 MB/s for a relay with 12 children. Three levels reach 1,884 nodes.
A node needs about 0.1 µs for each, and 2 ns for each local shard. Nodes are then no longer Raft learners of the root group.

The root's thread remains the limit of writes. The next step there is to apply an entry on several threads, each for a range of hashes, with writes that span ranges or have conditions in between.
Several root logs would make every barrier a vector, and atomic writes two-phase, so they come last.

| Alternative | Why not |
| --- | --- |
| Shard the values, and keep all versions on each node | 13 GB on each of 1,000 nodes, and a restart still loads them. |
| Put a record in the shard log of its facts | A follower can no longer answer VALID after the root barrier alone (rule 4), and a record with readers in two shards needs a transaction. |
| Ask the home for versions at each lookup | One more round trip for each key of a closure, and a home's failure stops lookups. |
