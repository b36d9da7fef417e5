# N95: writes were held for 8 to 16 s although no chain needed more than 0.6 s

**Found by** an independent tester (a model), with a backlog and one slow fact at each of eight depths.

**Cause.** `HotKey` added the slowest repair of each depth, although those facts belonged to different chains.

**Fix.** The estimate is deleted. A hot key is held for at most 1 s, and only a [starved fact](n86-n87-n88-r13-starvation.md) holds writes
for longer, until it commits. The median hold in the tester's case is now 981 ms.

**Option not taken.** The longest path would need the graph across shards, which no leader has.

**Cost.** A chain of more than 1 s must be seen to starve before each commit, which takes about 3 s.

**Test.** `StarvationTest.slowFactsAtEachDepthDoNotAddUpToALongHold`.
