# The memory guard counted garbage, and failed healthy facts

**Found by** an independent reviewer (a model) of the fix of N54. With a live heap of 126 of 512 MiB, a write that made 2,500 values one byte longer left some FAILED, and new keys were refused.

**Cause.** The figure after a collection includes the garbage of the old generation, and what was allocated meanwhile. Release 0.4.0 refused keys for it too, and the lower levels of N54 made it fail results.

**Fix.** `LiveHeapEstimate` confirms only the lowest figure of 20 s, and a high one causes a full collection after 5 s instead of 15. The rest is reported as unconfirmed. It delays a step that adds to the
heap, which is safe if it is live, but fails none.

**Left.** In the one run after the fix, on an overloaded machine, no fact failed, but 3 of 52 new keys were still refused. Release 0.4.0 refused 5 of 7. The cause of the rest is not known.

**Cost.** Live growth of the heap outside the tables becomes a shortage up to 20 s later. A node above 70% of a limit collects more often.

**Tests.** `LiveHeapEstimateTest` and `HeapAdmissionTest.possibleGarbageOnlyDelaysStepsThatNeedTheHeap`.
