# The path of an evidence write

## State

The targets are 250,000 single writes a second, a bulk load of 1 million records a second, 80 bytes for a record, and a restart with 17 million records in 8 s.
**None is met.** This entry has a profile, one small gain, and the plan. The restart has not been measured again.

The root's thread has 4 µs for a single write and 1 µs for a bulk record. It takes 12 to 16 µs and 4 to 5 µs.

## Profile

One node with 9 shards and no facts, on 3 cores of a busy machine that also ran the client. Keys had 13 bytes and values 16. A bulk write had 1,000 new keys; a single write replaced one
of 2 million. The times are the threads' CPU time, and vary by a third between runs. The shares are JFR samples.

| Threads | µs for a single write | µs for a bulk record |
| --- | --- | --- |
| Root (`node`) | 12 to 16 | 4.3 to 5.1 |
| Shards, together | 4.4 to 6.4 | 8.5 to 9.0 |
| Client I/O | 3.8 to 4.7 | 1.5 |

| Part of the root's thread | Single | Bulk |
| --- | --- | --- |
| `RootState.applyEntry` | 43% | 66% |
| Within that and the sequencer: cache misses and hashing of the retry history | 18% | 8% |
| Building and encoding the entry, with a trial decode | 10% | 10% |
| Compaction of the record heap | 9% | none |
| Admission queue, and completing each write's future | 15% | none |
| Waking the shards | 6% | 6% |

**The shards cost more than the root in a bulk load, although no fact exists.** Each of them searches every changed key twice, as a replica (`ReplicaIndex`) and as a leader (`StaleFinder`), and
each search first reads the key's version. That is 1 µs for each key and shard, half of it for the version. It explains 10,000 writes a second with 1,024 shards.

A record took 92 bytes in the table, for 29 bytes of key and value. Two hash tables hold its 8-byte hash each, one with its handle and one with its version.

## Done

`applyEntry` hashes all keys once, and prefetches their rows and history slots. The history's hash is inlined, because Guava's hasher allocates a buffer; a test checks that the values are the same.
Medians of three alternating runs of `applyEntry` alone, with 1,000 changes in an entry:

| ns for a change | Before | After |
| --- | --- | --- |
| Bulk | 2,122 (1,545 to 2,280) | 1,663 (1,093 to 1,872) |
| Single | 5,319 (4,152 to 7,020) | 3,332 (2,835 to 5,384) |

The three parts were not measured apart. In one run of the whole node, the gain for single writes was below the noise.

The shards prefetch the versions in groups of 64. The guess was that this halves their time; it went from 9.0 to 7.6 µs in one run. So the reads are not only cache misses, and prefetching is no
substitute for not doing them.

## Plan, in the order of gain

1. **Match a revision once for each loop.** Keep one counting filter of the keys that have a posting in any of the loop's shards, and pass a shard only the keys that may have one. A leader's
   unlogged reads must enter the filter before their closures are checked, and fact and function keys always pass. Most of the shards' time then goes, whatever their number. Also let a leader use
   its replica's search.
2. **Flat batches.** The receiving I/O loop validates and hashes the writes of one `WriteRequests` message into a buffer of (hash, key, value). The leader appends buffers without parsing them,
   which also removes the trial decode, and `applyEntry` copies key and value from the buffer into the heap. This changes the root log's format. The coalescer needs only the hashes.
3. **One history entry and one future for each batch,** not for each write: a client's sequences are consecutive, so a range can share a result unless a write fails or is overwritten. At
   250,000 writes a second, today's ring of 2^20 results also covers only 4 s, less than a client's timeout, so this is needed for correct retries too.
4. **One slot for a key,** with its hash, version and handle, in place of two tables. That saves a cache miss and about 12 bytes, and these records need that to reach the memory target.
5. **Overwrite a record of the same size in place,** under the version as a sequence lock. Compaction then has little to do.
6. **Apply a large entry in slices.** A lookup waited up to 470 ms behind transactions of 100,000 rows, and 300 to 380 ms while a source caught up with smaller ones. The rows can be prepared
   in slices, and only the publication must be one step.
7. **Restart:** measure it, and then load the snapshot's tables in parallel, sized in advance.
