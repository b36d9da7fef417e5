# N29: a define after an asynchronous delete left no fact

**Found by** an independent tester (a model), on real processes.

**Symptom.** `deleteFact(k)` followed by `define(k)` succeeded, and the fact was absent for most keys.

**Cause.** Defines went through another pipeline than writes, with no order between the two.

**Fix.** Defines and subscription changes take the locks of [N28](n28-write-overtakes-compare-and-set.md), in both SDKs. The Java
`defineAll` requests the locks of all chunks when it is called, so no later call passes a chunk that is still unsent.

**Cost.** `defineAll` holds a lock object for each unfinished key. Its time and memory were not measured.

**Tests.** `ChangeOrderTest`, and `test_define_waits_for_a_delete_of_its_fact` in `conformance/test_sdk_faults.py`.
