# N89 and N90: a fact with large remote inputs never committed

**Found by** two independent testers (models): 16,000 inputs of 16 KB on five nodes (N89), and 60 inputs of 1 MB with a delay of 140 ms (N90).

**Cause.** Each read requested all its missing inputs. They evicted each other from the cache of 8 MiB, the read timed out after 250 ms, and
the function started again.

**Fix.** A `PendingRead` keeps the inputs that have arrived, and takes the next one at the moment of its arrival, so eviction cannot stop it.
It requests only as many inputs as probably fit into its response. It times out only without progress, and each timeout doubles the task's
next one, so any round trip is eventually covered. The facts now commit after 3 s and 7 s.

**Cost.** The first read of more than 16 remote facts takes one more round trip between leaders.

**Test.** `LargeInputTest`.
