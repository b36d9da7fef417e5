# A Java worker ran out of memory with large results

**Found by** an independent tester (a model), who saw it twice. It repeats when 4,000 values grow to 256 KiB on a worker with 64 slots and a heap of 512 MiB.

**Cause.** A slot holds up to 128 leases of a short function, and computed them faster than the nodes logged the results.

**Fix.** The leader prefetches by the size of the function's results (see N54). That size is unknown for the first leases after it changes, so `ResultBudget` also makes a slot wait
while 16 MiB of values have no outcome.

**Cost.** A leader that stops answering delays the large results for other shards until its term or stream ends.

**Left.** The Python worker has only the leader's limit. It has no heap limit of its own.

**Test.** `WorkerTest.slotComputesNoFurtherLeaseWhileTooManyResultBytesLackAnOutcome`.
