# Fact store

## Problem

A node should serve 500,000 lookups for each CPU-second, and apply a million commits a second, gRPC and Raft included.
The design named RocksDB as the store. The first version used an off-heap hash table (`RecordTable`), made durable by the
Raft log and snapshots, without a comparison. This is that comparison.

## Method

`FactStoreBenchmark` ([command](../experiments/README.md)) runs each store alone, with 150-byte records of which 64 bytes are
incompressible, and checks the key and version of every record that it reads.

- **Lookups:** 4 threads read batches of 100 keys, Zipf 0.99, for 3 s.
- **Commits:** 1 thread reads a batch of 100 uniform keys and overwrites them, for 8 s. The time of the flush and the
  compactions that follow counts.
- **RocksDB 11.8.1:** a `HyperClockCache` that holds every block and is filled first, 10-bit Bloom filters, a hash index in each
  4 KiB block, a memtable Bloom filter, `multiGetAsList`, `WriteBatch`, no write-ahead log, and LZ4. It is loaded in key order, so
  lookups meet no overlapping files, and the commits overwrite too little for its steady write amplification. Both favor it.

Each of three rounds ran the four configurations at once, on 18 virtual cores. Other work kept the machine's other 14 cores
and its disk busy. CPU time includes key generation and the check. Ranges span the rounds.

| | Off-heap, 2.5 million | RocksDB, 2.5 million | Off-heap, 20 million | RocksDB, 20 million |
| --- | --- | --- | --- | --- |
| Lookups per CPU-second, thousands | **2,721-5,013** | 189-359 | **2,236-4,008** | 111-152 |
| p99 of a lookup batch, ms | **0.04-0.10** | 0.43-0.85 | **0.06-0.13** | 1.07-1.47 |
| Commits per CPU-second, thousands | **1,984-3,636** | 54-89 | **1,987-2,472** | 45-76 |
| p99 of a commit batch, ms | **0.06-0.12** | 1.26-2.66 | **0.10-0.12** | 1.85-3.36 |
| Resident bytes per record | **189-191** | 220-243 | **179** | 188-189 |
| Disk bytes per record, without the Raft log | **74** | 95-134 | **73** | 99-100 |
| CPU seconds to make everything durable | 2.0-3.3 | **0.2** | 10.7-15.2 | **1.7-1.9** |
| Restart until the first read, s | 1.8-2.5 | **0.03** | 10.6-19.9 | **0.04-0.08** |
| Restart until all records are in memory, s | 1.8-2.5 | **0.9-2.2** | 10.6-19.9 | 10.2-11.5 |

## Decision

The off-heap table stays. RocksDB alone misses the target for lookups per CPU-second, and a million commits a second
would take 11 to 22 cores on each replica. The table's commit figure leaves out snapshots (zstd level 1 here; the product's level is cheaper). With one snapshot for each overwrite
of all records, they add 0.5 to 1.3 µs to its 0.3 to 0.5 µs, against 11 to 22 µs.

What that gives up:

- **Facts must fit in memory.** With a smaller cache RocksDB would hold more, and be slower still.
- **A restart reads the whole snapshot.** Here one thread reads 20 million records; a node reads its shards in parallel,
  and other replicas serve meanwhile.

Not tried: `PlainTable` or a row cache, which may shorten RocksDB's reads but not its writes, and direct buffers for keys and values.
