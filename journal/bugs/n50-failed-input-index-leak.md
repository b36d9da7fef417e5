# N50: a FAILED input leaked the reverse index

**Found by** an independent tester (a model). 5,000 quotes read a changing rate and a FAILED fact, and the nodes died after about 110 writes.

**Cause.** Each attempt of a dependent added a posting for each of up to 256 keys that the failed input had read. Nothing counted them as obsolete,
so the index was never rebuilt. A rebuild for another reason lost them.

**Fix.** The index has no inherited keys. Only waits and listings need them, and [`RunHistory`](n78-deployment-forgets-failed-dependents.md) keeps one
shared list for all readers of a failed input. A shard's `memory_bytes` now includes its leader's index.

**Rejected.** Only counting the postings as obsolete would still take 2 KiB for each failed dependent, and rebuild the index at every other write.

**Cost.** Waits and listings check the facts without a value one by one, since the index does not yield them.

**Test.** `MemoryLeakTest.dependentsOfAFailedInputKeepTheirSizeWhileARateChanges`: the leaders grew from 2.1 to 11.2 MB before the fix.
