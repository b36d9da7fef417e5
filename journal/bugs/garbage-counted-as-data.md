# The memory guard counted garbage, and failed healthy facts

**Found by** an independent reviewer (a model) of the fix of N54. With a live heap of 126 of 512 MiB, a write that made 2,500 values one byte longer left some FAILED, and new keys were refused.

**Cause.** The figure after a collection includes the garbage of the old generation, and what was allocated meanwhile. Release 0.4.0 refused keys for it too, and the lower levels of N54 made it fail results.

**Fix.** `LiveHeapEstimate` confirms only the lowest figure of 20 s, and a high one causes a full collection after 5 s instead of 15. The rest is reported as unconfirmed. It delays a step that adds to the
heap, which is safe if it is live, but fails none.

**The rest.** After that fix, 3 of 52 new keys were still refused in one run. The probable cause was not garbage: prefetched leases kept up to 16 MiB of inputs by their size on the wire, which is about
five times as much on the heap. With [a limit in heap bytes](results-in-flight.md), 0 of 98 were refused in one run on a loaded machine.

**Cost.** Live growth of the heap outside the tables becomes a shortage up to 20 s later. A node above 70% of a limit collects more often.

**Tests.** `LiveHeapEstimateTest` and `HeapAdmissionTest.possibleGarbageOnlyDelaysStepsThatNeedTheHeap`.
