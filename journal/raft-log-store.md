# Raft log store

## Problem

Each commit waits for a sync on two replicas, and a node must take 300 MB/s over 13 logs. A log is
written once, in order, and deleted from the front, so an LSM tree seemed to do needless work.

## Options

`experiments/raft/LogStoreBenchmark.java`: one entry for each sync, random payloads, 64 to 128 MiB
retained, 4 s a run, three alternating runs, on one ext4 virtual disk shared with other work.

| One log, 1 KB entries | p50 ms | p99 ms | CPU µs per entry |
| --- | --- | --- | --- |
| SOFAJRaft's RocksDB store (rocksdbjni 11.8.1, sync on) | 0.36, 0.37, 0.24 | 1.94, 1.66, 0.67 | 224, 279, 150 |
| Segment files, appended | 0.29, 0.30, 0.27 | 1.35, 1.02, 0.86 | 208, 264, 224 |
| **Segment files, zeros written ahead** | 0.14, 0.18, 0.14 | 0.62, 1.03, 0.48 | 123, 160, 104 |

| 13 logs, 256 KB entries | MB/s | CPU µs per entry |
| --- | --- | --- |
| RocksDB | 595, 724, 943 | 3,074, 2,249, 1,140 |
| **Segment files** | 849, 1,042, 1,024 | 1,049, 815, 618 |

The runs are too short for RocksDB's compactions, which favors it. Segment files won both, and the
`raft` module has no RocksDB dependency. For small entries nearly all of the gain is the zeros: a sync
that allocates no block needs no journal commit. The second row is the third with
`MAX_PREALLOCATING_BATCH_BYTES` set to 0.

## Decisions

- **Zeros only ahead of small batches.** Zeroing whole segments would write each byte twice under load.
  After a batch of at most 32 KiB that reaches the end of the file, 256 KiB of zeros follow it.
- **No recycling.** It would give the same gain for large batches, where the journal commit matters
  least, but leaves valid old records behind the tail. Not built, so not measured.
- **Sync markers.** "Truncate at the first bad record" would silently drop acknowledged entries in a
  group of one. "A valid record after a bad one means damage" is wrong too: the pages of one unsynced
  batch reach the disk in any order. An 8-byte marker written after each sync separates the cases with no
  second sync. It is salted, so a payload cannot imitate it. Property tests change each kind of byte and
  tear batches with holes.
- **A 4 MiB cache.** SOFAJRaft drops an entry from memory when it is applied, and later reads all of it
  to learn its term, for each heartbeat and request.
- **Deleted segments stay open for 5 s.** SOFAJRaft checks an index and reads its entry without a common
  lock, and takes a missing entry for a disk error.
- **No shared sync across groups.** Separate logs already reach three times the target.

The format is in [docs/storage.md](../docs/storage.md).
