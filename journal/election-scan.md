# No scan at an election

[index-at-the-limits.md](index-at-the-limits.md) has the later changes to the search and the restart.

## Problem

A new leader reads every record, to build its reverse index and to find the stale facts. On 4.4 million facts that takes about 12 s of its loop.

## Candidates

- **Packed closures.** Every replica has a row of key tags for each fact. A new leader scans the rows for the keys that changed since a logged
  watermark. The experiment idealizes this: rows have a fixed length, and the changed keys are given.
- **An index with eager marks.** Every replica has the leader's append-only index. A change marks each dependent, and a commit removes the mark.
- **An exact index with delayed searches** (`core.index`, chosen). A replica searches a change after ten seconds, and lists only the dependents that are still stale.
  A new leader takes that list, and searches the younger changes itself.

## Measurement

`experiments/run dev.factd.core.index.ElectionScanBenchmark 4400000` checks that the designs find the same facts. These are thread CPU times
on a shared and busy machine: the range of rounds 2 to 4 of one run for each design.

| 4.4 million quotes | Scan of records | Packed closures | Eager marks | Delayed searches |
| --- | --- | --- | --- | --- |
| Election with 3 stale facts, ms | 12,900-15,300 | 35-73 | 1.2-1.4 | 0.04-0.15 |
| With 34,000, of one key | the same | 70-133 | 38-42 | 32-38 |
| With 326,000, of 100,000 keys | the same | 477-609 | 286-350 | 573-723 |
| A follower's time for each repaired dependent of one key, in µs | 0 | 0 | 0.7 | 0.4-0.5 |
| Bytes for each fact, averaged over three replicas | 28 | 68, with the leader's index | 85, and up to 27 for marks | 58 |
| Index time for each first commit, in µs | 3.2 on the leader | 0.8, and 3.2 on the leader | 3.2 | 4.6 |
| A version of a function without facts, ms | 12,900-15,300 | not built | 7,300 | 0.08 |

Packed closures cost a whole pass for a single change, and their leader pays that for each batch of changes until it has built an index anyway.
Eager marks need a hand-off to each follower for each revision, and kept 38 false marks from colliding tags, so they also needed pruning.

## Decisions

- **Postings are removed.** The index is a function of the stored records, so nothing is ever rebuilt, and a follower's memory is bounded.
- **Postings are sorted and bit-packed** in blocks of up to 65,536, each with an unsorted buffer. A search of a key with a million dependents is a cursor, not a copy.
- **Key sets are shared.** A fact has one posting for all its functions. A wide commit that repeats its keys adds one posting, where it added one for each key.
- **The leader logs whether a commit keeps its keys.** A replica then reads neither record.
- **A commit with new keys is checked when it applies,** if a revision has arrived since its validation. A revision counts as processed only after the earlier writes have applied.
- **The leader logs a repaired revision** (`RepairWatermark`), and replicas drop the changes up to it unsearched. With a delay of one to two seconds and no watermark,
  the searches took 9% of the engine's samples at the commit peak, and 16% at the write peak. Facts with a stale mark do not hold the watermark back.
- **A search merges a block's buffer** once searches have read as many buffered words as the block has values.
- **A step of the leader checks 256 candidates,** not 1,024, which took 4 ms. In virtual time, a storm took as long and sent as many messages.
- **The keys of one revision visit a shared segment once.** 1,000 keys behind one segment used to visit each dependent 1,000 times.

## Larger blocks

With blocks of 2,048 postings, a shard of 3 million quotes had 20,000 of them. Each addition missed the cache on the search, the block and its buffer. Blocks now grow
to 65,536 postings, so the ends of all buffers stay in the cache, and a merge streams through its block in frames of 128 differences. A first commit no longer sorts its closure,
and the searches of its ten postings overlap.

`experiments/run dev.factd.core.index.IndexBuildBenchmark 3000000`, three alternating runs on a busy machine, in thread CPU time:

| For each quote | Before | After |
| --- | --- | --- |
| Index of a first commit, µs | 4.1, 4.4, 5.4 | 2.1, 3.1, 3.1 |
| Build after a restart, µs | 3.0, 3.8, 6.4 | 2.0, 3.5, 2.2 |
| Index bytes | 58-61 | 50-52 |

Storing the index in snapshots was rejected on paper: every snapshot would grow by a quarter, and blocks would need a copy on write.

## Costs and remaining work

- Every replica indexes each first commit, and the index takes twice as much memory in total. Both work against the targets for load time and memory.
- A restarted replica builds its index in one pass, of about 10 s for 4.4 million facts. If all replicas restart together, repairs wait for that pass, as they did for the scan.
- Queuing 128 postings, so that their cache misses overlap, gave 7.2 s against 8.2 s in one run. That is within the noise of that machine, and was not kept.
- A killed leader on `fulwood-one-machine.json` has not been timed.

## Bug

The flag that a commit keeps its keys came from the old index, which had no functions. A commit whose input had moved to another function
kept its old postings: it missed that function's next version, and its later removal stopped the node. A random seed found it within minutes, because a removal checks that its posting exists.
