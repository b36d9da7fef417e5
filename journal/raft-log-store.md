# Raft log store

## Problem

Each commit waits for a sync on two replicas, and a node must take 300 MB/s over 13 logs. A log is
written once, in order, and deleted from the front, so an LSM tree seemed to do needless work.

## Options

`experiments/raft/LogStoreBenchmark.java` of release 0.5.0: one entry for each sync, random payloads, 64 to 128 MiB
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
- **No shared sync across groups.** See below.

The format is in [docs/storage.md](../docs/storage.md). A correction: the measured disk's ext4 has no journal, so what the
zeros save there is the write of the inode and the extents.

## One log for each group, or one for the node

A node has up to 16 groups, each with its own `fdatasync`. `SharedLogBenchmark` ([command](../experiments/README.md)) gives the
same appends to one segment log for each group, or to one for all, with a disk thread that syncs all queued entries at once. It
measures one node's durable append, without Raft. The shared log keeps no index for each group and never compacts, which favors it.

A 2.8 ms sync is emulated by adding 2.5 ms to the real one, in two ways: syncs *overlap*, as on network block storage, or one
*serial* flush serves all syncs that preceded it. Each cell is "separate / shared", the median of three alternating runs of 1.2 s
on an otherwise idle machine with 32 virtual cores. The last column has the worst run's p99.

| Sync | Load | Groups | Entries/s | Syncs/s | Cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real | 1 KB, 1 in flight | 4 | 10,518 / 11,822 | 10,518 / 4,696 | 1.51 / 0.77 | 0.36 / 0.33 | 1.0 / 0.8 |
| real | 1 KB, 1 in flight | 8 | 16,783 / 19,242 | 16,783 / 3,920 | 1.96 / 0.86 | 0.45 / 0.41 | 1.1 / 1.0 |
| real | 1 KB, 1 in flight | 16 | 23,031 / 35,597 | 23,031 / 2,884 | 2.79 / 1.24 | 0.65 / 0.40 | 1.5 / 1.1 |
| real | 150 MB/s | 4 | 399 / 399 | 399 / 399 | 0.19 / 0.19 | 0.84 / 0.85 | 2.1 / 3.2 |
| real | 150 MB/s | 8 | 799 / 799 | 799 / 797 | 0.23 / 0.25 | 0.65 / 0.63 | 1.0 / 2.1 |
| real | 150 MB/s | 16 | 1,597 / 1,596 | 1,597 / 1,582 | 0.41 / 0.40 | 0.54 / 0.53 | 0.9 / 2.5 |
| real | 256 KB, 2 in flight | 4 | 4,162 / 3,219 | 2,977 / 767 | 1.31 / 0.62 | 1.77 / 2.39 | 5.2 / 5.4 |
| real | 256 KB, 2 in flight | 8 | 5,230 / 3,709 | 3,774 / 353 | 1.79 / 0.63 | 2.81 / 4.08 | 8.9 / 9.3 |
| real | 256 KB, 2 in flight | 16 | 5,717 / 4,379 | 4,372 / 164 | 2.41 / 0.67 | 5.21 / 6.41 | 14.1 / 15.2 |
| 2.8 ms, overlap | 1 KB, 1 in flight | 4 | 1,359 / 793 | 1,359 / 337 | 0.23 / 0.12 | 2.91 / 5.86 | 3.5 / 6.5 |
| 2.8 ms, overlap | 1 KB, 1 in flight | 8 | 2,635 / 1,376 | 2,635 / 335 | 0.45 / 0.12 | 3.00 / 5.93 | 3.6 / 6.5 |
| 2.8 ms, overlap | 1 KB, 1 in flight | 16 | 5,228 / 3,438 | 5,228 / 323 | 0.78 / 0.18 | 3.01 / 5.75 | 3.8 / 6.8 |
| 2.8 ms, overlap | 150 MB/s | 4 | 399 / 398 | 399 / 287 | 0.18 / 0.15 | 3.48 / 5.65 | 4.5 / 9.6 |
| 2.8 ms, overlap | 150 MB/s | 8 | 797 / 797 | 797 / 282 | 0.28 / 0.18 | 3.30 / 5.42 | 3.8 / 8.1 |
| 2.8 ms, overlap | 150 MB/s | 16 | 1,593 / 1,589 | 1,593 / 275 | 0.50 / 0.25 | 3.23 / 5.56 | 3.8 / 8.8 |
| 2.8 ms, overlap | 256 KB, 2 in flight | 16 | 3,649 / 2,679 | 2,649 / 97 | 1.30 / 0.50 | 7.15 / 10.48 | 14.9 / 23.8 |
| 2.8 ms, serial | 1 KB, 1 in flight | 16 | 3,176 / 3,614 | 3,176 / 327 | 0.65 / 0.19 | 5.00 / 3.21 | 5.2 / 6.7 |
| 2.8 ms, serial | 150 MB/s | 4 | 398 / 398 | 398 / 283 | 0.17 / 0.16 | 3.94 / 5.84 | 5.0 / 8.2 |
| 2.8 ms, serial | 150 MB/s | 8 | 797 / 796 | 797 / 281 | 0.27 / 0.19 | 4.69 / 5.42 | 6.0 / 7.9 |
| 2.8 ms, serial | 150 MB/s | 16 | 1,593 / 1,591 | 1,593 / 283 | 0.49 / 0.23 | 4.52 / 5.38 | 5.9 / 8.0 |
| 2.8 ms, serial | 256 KB, 2 in flight | 16 | 2,517 / 2,814 | 2,083 / 103 | 1.00 / 0.48 | 14.57 / 9.96 | 19.1 / 22.3 |

**Separate logs stay.** At the product's rate, an entry for each group every 10 ms, the shared log saves nothing on a fast disk,
since syncs rarely coincide. On a slow disk it saves up to 0.3 cores but adds 0.7 to 2.3 ms, because an entry first waits for the
running sync. The wrong guess was that a slow disk would favor it. It wins in a closed loop with small entries on a fast disk,
or with 16 groups and serial flushes, and in CPU time at saturation. It would also win on a volume that limits I/O operations below 1,600 syncs a second, which was not emulated.

Adopting it would take a group id in each record, truncation as a logged record, an index for each group rebuilt at startup, and
copying the live entries of idle groups out of old segments. One damaged segment would cost every group of the node its replica.

## CPU time for each byte

In a profile of peak commits, the disk threads took 4.5% of the servers' CPU time, over half of it to allocate pages for the page cache.
A throwaway script wrote 256 KiB for each sync, three times, on a busy machine:

| Write | CPU ns per byte |
| --- | --- |
| **Append** | 1.91-2.16 |
| Append, then `POSIX_FADV_DONTNEED` | 1.78-1.95 |
| `O_DIRECT` | 1.08-1.22 |
| Overwrite, as in a recycled segment | 0.77-0.94 |

At 150 MB/s the best would save 0.2 cores a node. `O_DIRECT` makes each sync marker a second disk write, and recycling keeps a whole
interval's segments on disk. Neither was built.

## Disk use

At 40 million facts a replica took 400 bytes on disk, 250 of them in logs, against a target of 200. SOFAJRaft deletes the log only
through the previous snapshot, so it kept one to three times the state, even when idle.

| Change | Largest log, relative to the uncompressed state (by construction) |
| --- | --- |
| Before | 3 |
| The leader announces the index that all members have, and each then deletes the log through its newest snapshot | 1.5 |
| An early snapshot, once a log above a quarter of the state grows slowly | 0.375 when writes are few |

Deleting right after each snapshot was rejected: a follower that is briefly down would need a snapshot transfer. So was a lower
threshold under load: snapshots already took 11% of the servers' CPU time at peak commits, and a quarter of the threshold means four
times that. Under sustained writes, disk use therefore stays above the target.

Of that 11%, zstd was 42%. A 71 MB shard snapshot of a fifth of `workloads/compare.json`, whose values are random, with the
command-line tools (zstd 1.5.4, lz4 1.9.4), three runs each on a busy machine:

| Codec | Size | CPU ns per byte to compress | To decompress |
| --- | --- | --- | --- |
| lz4 | 0.893 | 2.4-3.4 | 1.1-1.4 |
| **zstd level -5** | 0.903 | 1.5-2.1 | 0.6-0.7 |
| zstd level -1 | 0.845 | 3.8-4.7 | 0.6-0.9 |
| zstd level 1 (before) | 0.827 | 5.7-7.5 | 1.2-1.7 |
| zstd level 3 | 0.743 | 9.0-13.5 | 2.2-2.7 |

Hashes and random values leave little to compress, so the cheapest level was chosen. A record of 150 bytes, with 12 of framing,
should then take 146 bytes in the snapshot and 0 to 61 in the log. That is a calculation, not a measurement at 20 million facts.

## Snapshots beside the log

`SnapshotStallBenchmark` appends 1 KB every 2 ms while another thread replaces a 256 MiB snapshot without pause. Alone, an append has
a p99 of 0.5 to 0.9 ms. Three runs each, on an otherwise idle machine:

| Snapshot synced every | Old snapshot freed | Append p90, ms | p99, ms | Snapshot MB/s |
| --- | --- | --- | --- | --- |
| 8 MiB (before) | at once | 6.3-12.9 | 29-37 | 571-648 |
| 1 MiB | at once | 5.8-23.5 | 29-47 | 446-516 |
| 256 KiB | at once | 1.0-1.4 | 26-44 | 311-353 |
| 8 MiB | in steps of 4 MiB | 2.8-6.1 | 7.2-14.2 | 548-572 |
| 2 MiB | in steps | 2.3-14.9 | 4.9-58 | 426-508 |
| **1 MiB** | **in steps** | 1.5-2.0 | 2.8-5.2 | 381-480 |
| 256 KiB | in steps | 1.0-1.1 | 3.1-5.0 | 309-333 |

The guess was that the log waits for the snapshot's dirty pages, but shorter intervals alone left the p99 as it was. The larger
stall came from deleting the old file, presumably because this disk is mounted with `discard`. `Disk.unlinkFile` now truncates a
deleted snapshot or segment in steps, unless another hard link exists. The run of 58 ms is unexplained. Segment deletion also moved
off the thread that appends, which was not timed by itself.
