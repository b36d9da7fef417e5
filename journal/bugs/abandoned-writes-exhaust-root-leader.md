# Writes that had timed out exhausted the root leader's heap

**Found by** an independent tester (a model), on real processes. Release 0.6.0 has it too.

**Symptom.** With slow disks, clients with a deadline of 0.3 s stopped one root leader after another with `OutOfMemoryError`. Plain puts sufficed at a heap of 256 MiB, and writes with 10,000 conditions at 1 GiB.

**Cause.** A node forgets a write at its deadline, and admits the next. The root leader keeps its copy. Its only limit was 128 MiB of encoded bytes, and a decoded write can be ten times as large.

**Fix.** The leader's queue also has a budget of a twelfth of the heap, in estimated heap bytes. It drops further writes, which their origins repeat. Held writes may take an eighth of the heap.

**A regression of the first fix.** It limited held writes to 32 MiB of heap on any node. A second tester showed that a 7 s fact then never commits under 20,000 writes a second.

**Cost and limits.** With a heap of 256 MiB, all holds together end at about 100,000 small writes. An abandoned write in the queue still applies, and delays later ones.

**Test.** `RootLeaderTest.queuedWritesFitASmallHeapAndLeaveRoomForALightClient`, and `WriteCoalescerTest.numberOfHeldWritesGrowsWithTheHeap`.
