# Many changed keys exhausted the heap below the task limit

**Found by** an independent tester (a model), as the rest of [an earlier bug](redefinitions-bypass-task-limit.md).

**Symptom.** A node with a heap of 256 MiB and no worker had 800,000 facts redefined twice. It exited with `OutOfMemoryError` after 1.26 million redefinitions.

**Causes and fixes,** from its heap dump, in which 199 MiB were reachable.

| MiB | Cause | Fix |
| --- | --- | --- |
| About 40, and growing | Each changed key has a cause and a queue, which no limit counted. A pass gives each redefined fact its own key as the cause. So do puts to keys that have one reader each. | A key that has tasks counts as three more. Its queue is an AVL tree, without the 0.5 KiB path array of the red-black tree. |
| 32 | The entries that a node retains for its peers had a fixed limit. | The limit is 1/32 of the heap, from 9 to 32 MiB. |
| 20 | The queue of tombstones grew with the rate of changes, for 60 s. | Above one for each KiB of heap, the shards sweep every second. |

**Wrong guess.** The earlier entry suspected the tombstones, which were only the largest array.

**Result.** 2.4 million redefinitions in a row left at most 126 MB live, and a worker then repaired all facts.

**Not chosen.** Further keys could share one cause. Blocked facts would then keep later changes from getting their own share of the workers.

**Cost.** Facts that each have their own changed key reach the task limit at a quarter of the count. Below 1 GiB of heap, a lagging node depends on its own root replica sooner.

**Tests.** `EvidenceFeedTest.retainedEntriesTakeAShareOfTheHeap`, and in `HeapBudgetTest`, `changedKeysCountTowardTheWindow` and `longQueueOfTombstonesIsSweptEarly`.
