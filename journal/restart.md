# The restart of a large node

## Problem

A node with 40 million records and 51 million replicas took 63 to 105 s to become ready under 100,000 writes a second, against a target of 45 ([scale-live.md](scale-live.md)).
Until then its shards have one replica less, so a second fault stops them. The steps ran one after another:

| Step | s | Limit |
| --- | --- | --- |
| Start, and the root snapshot | 20-30 | One thread. Page faults took a quarter to a half of it, and most of the rest built objects for each row. |
| The root log, and catching up | 35-75 | One thread, at 2.4 µs or more for a write, while new ones arrive |
| The shards' snapshots, then their logs | About 20 | They open only after a barrier, because an old disk has an old layout. |

## Method

One node on 5 cores of a busy machine. A stored data directory is copied before each start, so that every build replays the same log, and the builds alternate. The times end when `/readyz` succeeds.

- **A** has 17 million records and no fact, and its log has about 2.5 million single writes: `WriteLoad` with `bulk 17000000` and `single 4000000`, then SIGKILL.
- **B** has 8 million records and 8 million facts in 9 shards.

## Each step's gain

| Step | Data | Before, s | After, s |
| --- | --- | --- | --- |
| 1. Decode the shards' snapshots meanwhile | B | 12.7, 11.2, 11.5, 14.5, 13.2, 14.2 | 10.2, 7.5, **12.2**, 12.5, 9.1, 12.2 |
| 2. Load rows without decoding them, and allocate on other threads | A | 16.8, 17.2, 15.5 | 14.7, 15.3, 12.4 |
| The CPU time of its reading thread | A | 8.0, 7.5, 5.9 | 3.0, 3.3, 3.8 |
| 3. [Puts without objects](evidence-path.md#puts-without-objects) | A | 14.4, 15.0, 14.4 | 13.1, 12.3, 12.9 |
| 4. Decode each entry of a replay once | A | 13.1, 12.3, 12.9 | **13.7**, 11.2, 11.1 |

1. **Preloading.** Opening a replica depends on the current layout: it may be moved aside, deleted or forced. Reading its snapshot depends on nothing. So the node decodes the snapshots that its saved layout names,
   and changes no file. A replica that opens verifies its files as before, and takes the result only if its snapshot has the same path, size and checksum. The simulation ignores preloads; `SnapshotPreloadTest` covers them.
2. **Rows.** A row without a deadline, a delete or a system key is copied from one buffer into the table, with one search of the slots in place of two. The common pool allocates the slots' partitions, and the next six blocks
   of the record heap. The two parts were not timed apart. The root thread's CPU time was higher in two of these pairs (8.2 s against 5.7 and 6.7), perhaps because the load no longer warms up `EvidenceRows.put`.
3. The root thread's CPU time fell from 7.7-8.1 s to 5.7-6.3.
4. **One decoding.** The feed kept only four entries decoded, and a replay receives 256 KiB at once, so it decoded the others twice. The limit is now in bytes too.

## On separate machines

With all four steps, one run of `fulwood-live-quarter.json` restarted a node in 43 s and a zone of two in 46 s, where an earlier run had taken 65 and 97 s. The target is 45 s. The runs had different hosts, and only 56,000
writes a second succeeded in the later one against 79,000, so its replay was shorter too.

That run also showed what the time to readiness hides. **A node is ready before its reverse index is built**, which took another 83 s under load. A zone failed just then, the node had to lead four shards,
and two storms took 73 and 88 s. The index checks each fact against the evidence, so it is not preloaded. Adding the postings during the preload, and checking the facts later, was not tried.

## Not built

| Design | Why not |
| --- | --- |
| Insert the snapshot's rows on several threads | The record heap has one writer. After step 2, the reading thread takes about 0.13 µs a row, and the replay is the larger part. |
| Apply an entry on several threads, by partition | The history, the decoding and the heap stay serial, and they are over half of the time. |
| Skip the rows that a later entry replaces | The outcome of a write depends on the row before it, and most writes of a replay have different keys. |
| More frequent root snapshots | With 40 million records, one is already due every minute. |
| Shards vote before the root has caught up | Only this makes the time without a quorum independent of the evidence. It needs the current layout from a peer and a rule that such a replica does not lead, which changes the rejoin rule. |

## Where the time goes now

One of three nodes with 17 million records restarted in 6.9 s on the quiet machine, in one run 15 s after their load. The target is 8 s. Data A, with its longer log and on the busy machine, takes 11 s:

| Part | s | Roofline |
| --- | --- | --- |
| The JVM and the server start; the checksums of the snapshot and the log | About 3 | 0.1 s to read 750 MB from the page cache |
| The snapshot | About 3 | 0.6 s to decompress it |
| The replay, with the warm-up of the JIT compiler | About 5 | 0.25 s for the cache misses and copies of 2.5 million writes |
