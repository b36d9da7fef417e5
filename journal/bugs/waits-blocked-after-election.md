# After an election, one failed fact without a worker blocked every wait

**Found by** an independent tester (a model), who reviewed the fix of R6.

**Symptom.** A fact of a retired function had once failed. After a restart or an election, every wait timed out, for any key.

**Cause.** Only the leader's memory had what the failed run read. A new leader had to run the fact again to learn it, and no worker could.

**Fix.** The record of a fact without a value has annotations with the keys of its last settled run. The leader logs them when they change. Dependence
has a fourth value, UNLOGGED, for a fact whose logged runs did not read the key. A wait still covers it if it has a worker, because a later, unlogged run
may have read the key. That value also replaces the special case for facts that had never failed.

| Option | Verdict |
| --- | --- |
| A Bloom filter of 64 bits | With thousands of failed facts, some filter matches every key. |
| Trust the logged keys also for a fact with a worker | A rerun that waits for a stale input would be missed, which is R6 again. |
| Log them like any other write | A pending write is reported to readers as PENDING, so their inherited failures flickered. `CycleTest` found that. |
| Log the keys later, in the background | A client could see a failure whose keys a new leader lacks, while the record has those of the previous failure. |

**Cost.** A withdrawal logs its record twice, and a failure with other keys than the last logs it again. A failed fact takes 8 bytes for each key, and about 12 more,
on every replica. The keys are left out in a memory shortage, and above 256 besides those that the run's closure lists itself. Such a fact, and one that 0.4.0 withdrew, still delays waits
on a new leader until it has run again or is deleted. Records of directory format 3 have a new flag.

**Second round.** Another tester (a model) showed the block after a batch read with under 10 keys. [Such a run now has all its keys](blocked-batch-read.md). The limit of 64 keys in all was also
lifted: a commit would store the listed keys too. A new leader reads them from the record when it needs them, so they take no heap. A failed fact behind a wide input now takes up to 2 KiB instead of 512 bytes.

**What remains.** Behind an input with more keys, every reader would repeat them, or the record would have to refer to another shard's failed run. Treating such a fact as independent while it has no worker would end the block, but a wait
could then be done while a dependent is STALE. `factBehindAnInputWithManyKeysBlocksNoUnrelatedWaitAfterAnElection` is expected to fail.

**Test.** `WaitCoverageTest.failedFactWithoutAWorkerBlocksNoUnrelatedWaitAfterAnElection`, `factWithManyKeysBlocksNoUnrelatedWaitAfterAnElection` and `newLeaderKnowsTheLastFailedRunOfAWithdrawnFact`.
