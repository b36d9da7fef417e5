# A Java worker ran out of memory with large results

**Found by** an independent tester (a model), who saw it twice. It repeats when 4,000 values grow to 256 KiB on a worker with 64 slots and a heap of 512 MiB.

**Cause.** A slot holds up to 128 leases of a short function, and computed them faster than the nodes logged the results.

**Fix.** The leader prefetches by the size of the function's results (see N54). That size is unknown for the first leases after it changes, so `ResultBudget` also makes a slot wait
while 16 MiB of values have no outcome.

**Cost.** A leader that stops answering delays the large results for other shards until its term or stream ends.

**Python** had the same gap. When 1,500 values grew to 500 KB, its worker's peak resident size was 450 MiB without the same limit, and 103 MiB with it (one run each).

**Test.** `WorkerTest.slotComputesNoFurtherLeaseWhileTooManyResultBytesLackAnOutcome`, and its counterpart in `conformance/test_python_dispatcher.py`.
