# N49: chains of wide closures leaked their segments

**Found by** an independent tester (a model). With 100 chains of 100 facts that each read 50 evidence rows, every write of one rate added
40 MiB, until all nodes died.

**Cause.** The sweeper visited 128 segments a tick and dropped only unreferenced ones, so a pass over the table freed one level of each
obsolete chain. A pass also took longer as the table grew.

**Fix.** `SegmentStore` keeps the set of unreferenced segments. `SegmentCollector` drops the stale ones, and in the same log entry those that only they
referred to, up to 4,096 for each round trip of the log. A failed check now marks the whole path to the changed segment, which keeps the cascade linear.
A sweep first checks every segment, because one that only a tombstone made stale looked current afterwards.

**Cost.** A sweep reads the segment table once. The log format is unchanged.

**A change of leader.** The result of that check is in memory, so after a sweep the next leader took such a segment for current, and kept it. A leader now keeps an unreferenced
segment only if its own term has used it. That costs a set of the used ids, and a second import of a segment that the previous leader had just imported.

**Test.** `MemoryLeakTest.chainsOfWideClosuresKeepTheirSize...`: after ten times as many writes, the followers' tables had grown from 3.3 to 13.2 MB
before the fix, and grow from 3.1 to 3.5 MB with it.
