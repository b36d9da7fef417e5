# FAILED tasks exhausted the heap below the task limit

**Found by** an independent tester (a model), with real processes.

**Symptom.** A node ran out of heap when a write failed more facts than about one for each 2 KiB of its heap.

**Cause.** The limit gave every task 1 KiB of the heap, of which a queued one takes a quarter. In class histograms, a task took about 0.9 KiB after its own failure, and 1.6 KiB after that of an input.
A task also grew at its failure without any check, and the timer of an ended task kept it in memory.

**Fix.** A task with an unsuccessful run counts as six. Each tick evicts tasks while the node is above the limit, and obsolete timers are purged.

**Failed attempt.** A weight of four left 82 MB live on a heap of 128 MiB. Even with 68 MB live, ZGC stalls on that heap: with 200,000 facts behind a failed input, the node
kept running, but took over 90 s to fail them all, and some calls timed out. The machine was overloaded too.

**Result.** With a heap of 256 MiB and 300,000 failing facts, the wait for the write ended after 55 s, or 80 s if they failed through an input. Unrelated waits then took 0.5 to 2.2 s.

**Cost.** Eviction starts at one FAILED fact for about 6 KiB of heap.

**Test.** `TaskWindowTest.failedTasksAreReleasedAlthoughAsManyQueuedOnesFit`.
