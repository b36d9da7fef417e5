# After a split or a bulk delete, every start ran out of memory

**Found by** an independent tester (a model). Three nodes at 60% of their memory split 6 shards into 24, and none started again.

**Cause.** A start loads each group's snapshot and replays its log, so it passes through the largest state since that snapshot. A delete adds only a few bytes to the log, so no snapshot became due, and admission counted only the live records.

**Fix.** `ReplayMemory` follows each replica's largest size since its last snapshot. An excess of over a sixteenth counts toward admission, and makes a snapshot due.

| Option | Verdict |
| --- | --- |
| A snapshot as soon as the state shrinks | Rejected. A snapshot keeps the records that are deleted meanwhile on the heap, so it waits until the size has been stable for ten heartbeats. |
| The allocated size in place of the live size | Rejected. A compaction lowers it without a log entry, and a snapshot needs a new index. |
| Only the snapshot, without admission | Rejected. A crash before it is written would leave the same state. |

The first version also counted the root's excess on the heap. The deleted parts of a refused stage then blocked the next stage, which `StageAdmissionTest` showed. That excess now only causes the snapshot,
so facts with values above 8 KiB can take its memory until the snapshot is written.

**Cost.** One snapshot of the parent after each split, and of each group after a bulk delete or a staged write of over a sixteenth of the evidence. A delete frees memory for new data only after that snapshot. A node of 0.6.0 that is in this state needs more memory for one start.

**Tests.** `ShrunkStateTest`, `ReplayMemoryTest`.
