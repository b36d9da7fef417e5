# N52: a split killed nodes that reported no shortage

**Found by** an independent tester (a model). With tables at 63% of the limit, `factd split` from 9 to 18 shards killed two or three of three nodes.

**Cause.** A parent kept the pages of the facts that it had handed off, so a doubling needed half as much memory again. The forecast counted those cells as free,
although only the parent could use them, and the planner ignored memory.

**Fix.** The parent's leader estimates the child from a sample, since tags can give it any share, and the split waits for `ReplicaAdmission` (see N51). The parent
then compacts its table (see N59). The tester's cluster now completes the split, with 240 MiB of tables before and 234 MiB after.

**Also fixed.** A split and an import of a scan insert hashes in table order into a table that is sized by its count. They formed one cluster, which made
insertion quadratic. A probe of over 512 slots now grows the partition, down to a load of 1/64, so that chosen keys cannot take unbounded memory.

**Cost.** A split that does not fit waits. Each leader samples 256 facts for its heartbeats, and a clustered partition can have 64 slots for each entry.

**Tests.** `MemoryAdmissionTest.splitWaitsForMemoryAndItsParentReleasesTheMovedFacts`, and `LongTableTest`.
