# Counting memory

## Problem

Admission ([memory-limits.md](memory-limits.md)) compared a step with the last reports, but much of what a node would add was estimated
from a sample of 32 records, or not reserved at all. Three known issues followed, and a fourth appeared with the status rows.

| Symptom | Cause | Change |
| --- | --- | --- |
| `OutOfMemoryError` from `explain` calls after a redefinition of large facts | Every write of a fact logged its value, and `explain` wrote to a full log. | A write that keeps a value of 256 bytes or more logs none. An append needs a reservation. |
| New facts stayed FAILED | Before any commit, the sample had no size, and each fact counted as 192 bytes. A sample also mixed all functions. | `FirstCommitSizes` counts the facts without a commit, and the first commits of each function. |
| Facts stayed STALE after mass failures on a node at 90% | Records that change their cell size leave free cells. A compaction started at 6.25% free, but only 3% lie between two levels. | Above the 90% level, a table is compacted at 1.6% free. |
| A storm took a node to 110% of its limit | Its status rows counted as expected bytes, which growing values may use. | `MemoryLimit.reserved_bytes` counts at every level. |

## The size of a fact that has never run

It cannot be known, so the only choice is where to be wrong.

| Option | Assessment |
| --- | --- |
| 192 bytes, as before | A function with 30 inputs needs 650. The node admits facts that it can never complete, and only deletes or more memory help. |
| The mean of the shard's other functions | It is wrong in the same way for each new function. |
| The value limit of 1 MiB | It is safe, and refuses an import after 20,000 facts. |
| **1 KiB, or 192 bytes and 32 for each hint, until the function has two commits** | Chosen. A wrong guess is a refusal that names its remedy, and that ends once the workers run. |

A function whose commits exceed 1 KiB can still overfill a node, if all its facts are defined before the first one runs. That is inherent, with or without
hints, since only a run shows the size of a value. Those facts are FAILED with a message that names the node, its limit and the remedy. Further definitions
are refused, and the facts get their values once there is room. A test covers all three.

The mean leaves out the largest commit. With the plain mean, one value of 1 MB among 20 facts forecast 19 MB.

## A node that lacks the reserve for a storm

A node has less than its reserve if its limit was lowered, or if first commits were larger than expected. With the set-up that the test of mass failures had in 0.5.0,
3,118 of 16,000 facts then stayed stale at 79% of the limit: the reserve for a storm made the node look full, and refused the repairs that would end one.

| Change | Why |
| --- | --- |
| `MemoryLevel.REPAIR` leaves the reserve out. | It covers first commits within their reservation, and commits whose versions alone are longer. Neither can grow without bound. |
| A page of status rows is freed with its last row. | All pages used to stay until the last stale fact was repaired, and could themselves keep that from happening. |
| The search for stale facts pauses at 90%, if the reserve does not fit. | With only the first two changes, the test's next storm reached 107%. A shard keeps 1,024 stale facts, and deletes go on. |

## Wrong guesses

- The test of mass failures passed after the status rows, and failed after the record grew by 19 bytes. I suspected the withdrawals. They added
  3% to the table; the rest was the storm's rows, 141 bytes a fact at this small size. The test had set its limit while the load was still
  running, so it had included most rows by accident. Measuring a whole storm first made it pass, but hid the bug above.
- A withdrawal that never changes its cell would need 8 spare bytes in every commit, or would have to overwrite the commit's time. Neither was built.

## Records above 8 KiB stay on the heap

They are counted exactly, toward the heap's limit. Chains of off-heap cells were rejected on paper: readers share these immutable arrays today, and would each
need a copy. A check of a wide closure would then cost its size after every write, and a batch of 16 records of 1 MiB would take 16 MiB. Moving them needs
a value that is stored apart from its record, and segments that are searched in place.

## Still sampled

The growth after a recovery, and the share of a split's child. Both are forecasts for rare steps, and no admitted step relies on them.
