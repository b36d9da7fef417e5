# K52: the retries of a FAILED fact missed the only working worker for minutes

**Found by** the simulation, in seed 10059087.

**Symptom.** A worker recovered beside two broken ones. A fact that had failed for a minute stayed FAILED for another 152 s.

**Cause.** Retries were 30 s apart, and were the only source of knowledge about the workers. Each broken worker first got three of them, and then all workers took turns.

**Fix.** When a fact with a delay of over 2 s fails again, and some worker has had no lease of the function for 30 s, the fact runs there next, without that delay. So one retry visits all idle workers.
For a function of over 100 ms, the 30 s grow to 300 times its mean time.

**Option not taken.** Ignoring the workers' health in late retries would still take 30 s for each worker.

**Cost.** While a fact keeps failing on an idle cluster, each shard with such a fact runs the function once in 30 s on every worker, however many facts fail.

**Tests.** `FaultyWorkerTest.factWithALongBackoffReachesTheOnlyWorkingWorkerWithin90Seconds`, with 2 and 30 broken workers, and `failedFactsProbeEachWorkerAtMostOnceIn30Seconds`.
