# Flat batches

## Problem

At peak, a commit took 61 to 68 µs of server time and allocated 11 KB. Half of that time was on the shard threads. The profile had no hot
method: the top frames were first touches of cold objects (`ByteString.isEmpty`, `Computation.addTo`, `InputRef.equals`), searches of the evidence
table, and Protocol Buffers builders. A lease kept about ten objects and a whole record for each input, and they had left the cache when its result came.

## The stages

A commit passes through these classes in order. None keeps an object for each input, notice or plain result. A lease still has a task, a record and a computation.

| Stage | Classes | Data |
| --- | --- | --- |
| Resolve inputs | `TaskStarter`, `InputResolver`, `InputBuffer` | `InputCursor` reads the stored keys, and `RecordBuffer` each input. Versions and closures go into one array, `InputList`, and values into the lease's bytes. |
| Lease | `LeaseTable`, `LeaseIndex`, `LeaseBatches` | One encoded `LeaseBatch` for each worker. A counter's low bits are the lease's index in an array. |
| Validate | `WorkRequests`, `ResultList`, `ResultValidator`, `CommitRule` | Results stay in the bytes of their message. Leases and records are prefetched for 32 results. |
| Append | `CommitWriter`, `RecordEncoder`, `LogReservation`, `PendingWrites` | The record is encoded once. A pending write is an offset in its log entry. |
| Apply | `ShardEntry`, `FactStore` | The same bytes are copied into the table. |
| Announce | `NoticeBatcher`, `NoticeChunk`, `NoticeFeed` | The leader encodes a notice once, and subscribers get ranges of those bytes. |

## Roofline

For a quote with three inputs, on three replicas. The roofline is an estimate: 25 ns for a cache line whose miss overlaps with others, and 1.5 ns
for each byte that is encoded or decoded. The measured columns are shares of one CPU profile of `fulwood-small.json --peak` on 32 vCPUs, times that
run's server time for each commit. The first already had the record views and the encoded notices.

| Stage, µs | Roofline | Before flat inputs and leases | At the end |
| --- | --- | --- | --- |
| Find and order | 0.7 | 3.6 | 3.4 |
| Resolve inputs | 1.1 | 5.9 | 5.5 |
| Waits for inputs of other shards | 0.2 | 3.8 | 2.8 |
| Lease, with its serialization | 0.3 | 4.7 | 0.9 |
| Validate and append | 0.9 | 7.8 | 4.5 |
| Apply and announce, three times | 0.8 | 2.6 | 2.4 |
| Snapshots and log writes, three times | 1.2 | 5.4 | 4.9 |
| Compiler and collector | 0 | 6.2 | 7.9 |
| The rest: sockets, wake-ups, barriers, Raft, the replica index | 0.8 | 20.7 | 12.1 |
| All | 6 | 60.7 | 44.4 |

## Result

Three alternating runs of `factd bench --workload workloads/fulwood-small.json --peak --peak-phase 6s` on 32 vCPUs, both on the Raft core. The later build also has the
new threads of connections and the batched finder, so the gain is not that of this design alone. Its runs had no violation. The earlier build's were stopped before their check.

| | 762e7781 | 56494e01 | Target |
| --- | --- | --- | --- |
| Commits/s, thousands | 291, 302, 323 | 348, 344, 391 | 850 |
| Commits per server CPU second, thousands | 16.3, 17.9, 18.9 | 21.9, 21.1, 25.6 | 60 |
| Allocated KB for each commit | 10.9, in an earlier run | 6.2, 6.2, 6.2 | 1 |
| Lookups/s, millions | 5.7, 6.4, 6.7 | 8.6, 8.5, 9.3 | 7 |
| Load of 2.5 million facts, s | 18.6, 15.5, 14.8 | 13.8, 13.9, 12.4 | |

Only the lookups meet their target. The benchmark's clients take another 16 to 18 µs for each commit. A load of `fulwood-one-machine.json`, before the lower
heap target, had 22 of its 40 million facts after 170 s, and was stopped: it is no faster than before.

The steps were not timed one by one, since the host's contention moved single runs by more than a step gains. What the profiles and counts attribute to each:

| Step | Its own effect |
| --- | --- |
| Record views, encoded notices, pending writes as offsets | None that one run could show: 31.9 µs on the shard threads against 32.1, and 11.6 KB against 10.9. Inputs were still converted from objects. |
| Flat inputs and leases | The lease fell from 4.7 to 0.9 µs, and validation from 7.8 to 4.5 µs together with the flat results. 8.9 KB were allocated in one smaller run. |
| Version filter, tables by address, reused lookup buffers | Together, from about 470,000 to 730,000 lookups per server CPU second, with the new threads. Resolving inputs hardly changed. |
| One cache of remote inputs, snapshot buffer | The cache has [no gain in time](#the-cache-of-remote-inputs). The buffer was not measured. |

## Decisions

- **Bytes through the existing sinks.** A gRPC marshaller for raw bytes would have changed the type of every interceptor and of the simulation.
  `EncodedResponse` instead travels as an unknown field of an empty message. A sink that does not know it gets a decoded message, so forgetting
  to forward it costs only time. Unknown fields are serialized last, so `ResponseStream` never merges a plain element behind an encoded one.
- **The result rereads its record.** Keeping the record with the lease saves two cache misses that overlap, and costs two that do not, and a copy by the collector.
- **A filter in front of the evidence table.** `ChangeFilter` has the newest version of each of 16,384 buckets. An input that was repaired moments ago
  passes it. At 200 writes a second, a commit that is minutes old does not, and pays one more read. `--peak` has no concurrent writes, so it shows the filter at its best, and the lookups of a cluster with steady writes gain less.
- **One cache of remote inputs for each node.** Two leaders that miss at the same moment still both send a request.
- **No migration.** A flag marks the commits that have a time, a function version and buckets, and older ones are read as they are. The new fields
  add 15 bytes to a quote. Packing a bucket into its revision saved 4 of them, but overflowed above 2^53, which `--min-base-version` allows.

## Wrong guesses

- **That fewer objects would halve the shard threads' time.** Coding varints and hashing keys remain, and an input's key is decoded and hashed up to
  three times: to prefetch it, to read it, and in the closure of another input.
- **That the compiler removes short-lived readers.** With the nodes' inlining limits, `ByteReader` was still 4% of the allocated bytes. One run with the default
  limits was on a busy host, and showed nothing.
- **That readers contend for a table's lock word.** The time in `RecordHeap.load` was the same on 4 and on 32 cores, so a version in each slot was not built.

## What limits the peak

One profile and four further runs of `fulwood-small.json --peak` on 32 vCPUs, with the CPU time of each thread:

- **The nine leader threads.** They were 82 to 87% busy at 373,000 commits a second, while 11 cores were idle. A leader spends about 20 µs on a commit. The workers
  and subscribers took 16 µs for each commit, and their busiest thread 29% of a core, so they are not the limit and were left alone.
- **No single stage.** As shares of the servers' time: resolving inputs 9%, validation 8%, waits for inputs 7%, finding and loading 7%, snapshots 9%, worker sockets 9%,
  barriers 6%, log writes 6%, the collector 5%. No method of the project had over 2%.
- **The rank of popular facts causes the waits.** There were about 0.3 input requests for each commit after the lookup phase, and 0.07 without it.
  A fact that has been read starts before its inputs, and so must request them.

A load of 10 million facts on six nodes took 112 µs of server time for each fact, and 25 of the 32 cores. The target of 80 s for 40 million allows about 45 µs.
Remote inputs took about 22%, applying definitions and first commits 15%, barriers 9% and worker sockets 7%.

| Change | Its own effect |
| --- | --- |
| A shard near `snapshot-log-bytes` takes a snapshot after up to three times as much log. | None in the first storm of all facts: 6 to 7 CPU seconds for both builds, and 12 in a disturbed run. The one run with two such storms took 6 s for both, where an earlier run of the old build took 12. |
| Records are read without short-lived readers, and an entry is prefetched 64 records at a time. | 3.8 to 4.1 GB were allocated in a small peak phase, against 4.2 to 4.5, in three alternating runs. The shard threads' time did not change. |
| `InputCopies` holds pages of bytes, not objects. | None that a load in virtual time could show: 39.8 to 43.9 CPU seconds against 41.4 to 44.2, in three alternating runs. On six servers the objects had taken 4% of the time, and the collector 8%. That was not measured again. |
| The load runs up to 200,000 stale facts ahead in a shard, not 40,000. | [A loss](isolated-gains.md) on a saturated node. |

Three alternating runs with `--peak-phase 6s --warmup 0s` on 32 vCPUs, each stopped before its check. The later build also has other work on the engine and the loops.
The host withheld 2 cores from the first run. Only the second run of the later build was fast enough for a second storm, which meets compiled code, so the two hardly differ.

| | 970b8d8b | 494e3b7b | Target |
| --- | --- | --- | --- |
| Commits/s, thousands | 311, 387, 383 | 377, 422, 382 | 850 |
| Commits per server CPU second, thousands | 19.5, 24.6, 23.8 | 24.8, 30.4, 24.7 | 60 |
| The young collector's CPU seconds for each storm | 7, 5, 6 | 2, 2, 2 | |

With 18 shards, one run gave 421,000 commits a second on 19.6 cores instead of 13.9. No thread was saturated, and the collector took 16% of the time instead of 3%. [The cause](#more-shards) was the leases in flight.
In one run of `wide-pool.json`, the storms took 1,426, 1,068 and 1,012 ms, against a target of 700.

These were tried and removed:

| Attempt | Result |
| --- | --- |
| Few waits while a storm is being found | The guess was that dependents start before their inputs are found. The number of requests stayed the same. Its first form would also have limited waits for good under steady writes. |
| No priority for a fact that was read once | In virtual time, valid lookups of a storm's facts fell by 0.4 to 2.2 points. |
| The same, only if the leaders limit the storm | The waits took a quarter less time, which is about 2% of all. Valid lookups fell from 74% to 69%. |
| The default inlining limits | 290,000 commits a second in one run, with twice the compiler's time. |

## More shards

The leaders' threads are saturated while cores are idle, so more shards should help. At first they did not: 15 and 24 shards gave 338,000 and 323,000 commits a second, with their threads 40 to 58% busy.
One run with 15 gave 444,000. Three with 18 or 24 gave 185,000 to 262,000, and lost 146 to 341 s to the host.

A temporary trace of each tick showed up to 14,000 leases in each shard, and 200 to 700 ms between the leader and the worker. A shard borrows a worker's slots by its share of the leases that the worker reports.
That report omits the leases in the stream, so once a queue formed there, every shard borrowed all slots. Those leases survived collections, and the collector took 2 to 3 cores.

`LeaseWindow` now lets a shard borrow only up to 8 leases for each slot. Runs of `fulwood-small.json --peak --warmup 0s` on 32 vCPUs, stopped before their check, all with the [short steps](waiting-lookups.md):

| Build | Commits/s, thousands | Most leases of a shard | Young collector, cores | Server cores |
| --- | --- | --- | --- | --- |
| Alternating: 9 shards, no bound | 328, 298 (one round) | 12,200, 8,900 | 0.5, 0.4 | 14.5, 16.2 |
| 15 shards, no bound | 345, 330 | 13,900, 13,400 | 1.3, 1.7 | 18.2, 18.6 |
| **15 shards, bound** | **422, 440** | 1,700, 1,100 | 0.6, 0.8 | 19.0, 18.6 |
| On a quieter host: 9 shards, bound | 396 | 1,000 | 0.3 | 14.6 |
| The same, and 32 leases a slot in place of 128 | 398 | 800 | 0.4 | 15.1 |
| 15 shards, bound, 32 leases a slot | 473 | 1,400 | 0.7 | 19.2 |
| 15 shards, bound, steps of 256 candidates | 475 | 1,500 | 1.0 | 18.9 |

The bound's own gain rests on two pairs, not three. With 9 shards it leaves the rate unchanged, and the workers took 5.0 cores instead of 5.7, in one run each.

**The default stays at 3 shards for each node.** At ordinary load, one run with 15 shards took 169 server CPU seconds against 158 and 168, and its warm stale-hit p99 was 78 to 144 ms against 73 to 93.
A machine with few cores would have only that cost. A default by the core count was built and dropped: each founding node derives the first layout from its own options, so machines of different sizes would disagree.

## Where the peak stands

The second round of the run with 9 shards and the bound, by second:

| Second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Commits/s, thousands | 167 | 196 | 332 | 555 | 705 | 545 |
| Tasks of a shard that wait for an input | 364 | 1,587 | 1,968 | 376 | 0 | 0 |

Without the search and the waits, a leader needs 13 µs for a commit, against the 8 that the target needs. Half of a round goes to the search and to the popular facts, which start before their inputs.
With 15 shards, 30 of the 32 vCPUs are busy. The servers then take 41 µs for a commit and the benchmark's clients 13, so no shard count can exceed about 590,000 a second on this machine.

## The cache of remote inputs

A switch gave each shard a cache of its own, of the node's whole size. `simulation/bench workloads/fulwood-small.json --scale 0.1 --nodes 12 --duration 14` is deterministic, apart from its CPU time, and ran alternately.

| | A cache for each shard | One for the node |
| --- | --- | --- |
| Peer bytes for each commit of the storm | 468 | 432 |
| Peer messages for each commit of the storm | 5.28 | 5.46 |
| The storm, ms | 3,104 | 3,119 |
| CPU seconds of the simulation | 82 with its build, 61, 61 | 51, 63, 63 |

**Sharing saves 8% of the bytes, and no time.** A node has only three leaders, and they need an input at about the same moment. It was not measured on real processes.

## Next

1. The target needs 8 µs on a leader's thread, or more leaders. Resolving inputs only reads tables that any thread may read, so it could leave the leader's thread, with
   the encoding of leases. That is about a third of its time.
2. A wait for an input makes many objects on two leaders, and its task resolves all inputs twice. Requesting the remote inputs of a batch of rows before they become tasks would avoid both.
3. A log entry is copied four times between the leader's buffer and a follower's table. That is 20% of the allocated bytes, but under 2% of the time.
4. A restarted replica's pass spends 26% on merging postings, and 19% on the versions of one record at a time.
5. Each replica inserts the postings of a first commit, which is 15% of the servers' time during a large load.
