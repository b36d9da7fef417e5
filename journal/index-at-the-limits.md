# Finding stale facts at the limits

## Problem

At full size a shard has 5.7 million facts, a node nine replicas, and 100,000 keys change each second. One key in 72 has a dependent in a given shard.
[time-breakdown.md](time-breakdown.md) and [scale-live.md](scale-live.md) showed three failures of the design in [election-scan.md](election-scan.md):
new leaders scanned for 6 to 30 s, a restarted leader delayed storms by 73 and 88 s, and the search took 10 to 20% of the shard threads.

## Causes

| Cause | Evidence |
| --- | --- |
| A follower dropped its filter of keys once it was full, since it rarely tested it. A new leader then searched every recent key, in blocks whose buffers no search had merged. | The first 100,000 keys took 1.2 s, and later ones 20 ms. A new leader had up to 500,000. |
| A step checked 64 candidates, however long the loop's turn was, and one job had each turn. On a slow leader the jobs of ordinary revisions piled up, and a storm got one turn in hundreds. | The code, and `StaleSearchTest` |
| All keys of a revision with more than 1,024 were one cause, also if few had dependents here. Under load every revision is that large, so a storm had no share of its own. | The fifth finding of the time breakdown, which had blamed only the limit on causes |
| A backlog holds back the repaired revision. After 5 s, all nine replicas searched everything, and each leader twice. | 12 searches of 20 ms a second are 0.24 cores, of the shard threads' 1.3. |
| A restarted replica built its postings and checked every record only after it was ready, 64 facts a turn. The check costs six cache misses a fact, because the filter of recent versions passes everything under this write rate. | Scans of 15 to 18 s for a million facts on three saturated nodes. The postings were 55% of the pass. |

## Changes

**The leader's search.** A key with 512 or more dependents moves to a second queue, and always has its own cause. Each step serves both queues. A step that has waited for its loop grows by one candidate for each 2 µs, up to 1,024,
so the search keeps about half of a busy loop, and steps stay short on an idle one. A new leader takes the newest changes first. Every replica keeps its filter while keys change.

**The cost of a search.** The filter's words are loaded for 64 keys at a time. The binary searches of 32 passing keys advance together, and then their frames, slots and records are loaded.
A record that only shares the key's 30-bit prefix is dismissed without a look at its other keys. A follower delays 8 MiB of changes in place of 4, and then searches only the excess, so a storm of up to 10 s starts no search.

**The restart.** Postings need no evidence, so the node builds them after it has decoded a snapshot, until the replica opens (`StoreIndexer`). A thread that waits for a core pauses (`IdlePacer`). The replay maintains them.
No record is then checked: the log says through which revision all facts were repaired, and the evidence table's slots say which keys have a later version (`ChangedKeyScan`). A pass remains for a changed function, a recovery, and too many keys.
The same scan replaces the pass of a follower that has fallen 16 MiB behind.

**An unfinished build.** A leader reads up to 1,024 facts a step, and after 300 ms hands over to a voter that has its indexes. A follower builds without checks, and takes a quarter of its thread while a leader of its node is busy.

## Measurements

**24 servers, `time-breakdown/full-traffic-small-data.json`.** These are single runs with 380,000 facts in a shard. The later two also have other changes, which lighten the shard threads and move more leaderships.
The status was sampled every 0.25 s.

| | Before | `8b5f0906` | `c1fc3a85` |
| --- | --- | --- | --- |
| Stolen CPU time; writes a second | 15%; 73,500 | 19%; 82,300 | 7%; 102,000 |
| New leaders with over 5,000 stale facts | 9 | 66 | 16 |
| Their scan: median; longest, s | 1.5; 7.75 | 0.25; 0.75 | 0.25; 0.5 |
| Searches of the replicas' own indexes, % of the shard threads | 1.3 | 0.0 | 0.0 |
| The leaders' searches, also for storms and elections, % | 4.2 | 4.7 | 6.5 |
| Samples of both, for each 1,000 writes a second | 90 | 64 | 56 |

**The full size, `fulwood-10x-live.json`,** in one run at `83e7bd25`, with 9% stolen. That build ran the early postings at nice 10; `IdlePacer` has not run on separate servers.

- The 63 new leaders with over 5,000 stale facts scanned for a median of 0.5 s, 1.25 s at the 90th percentile, and at most 2.25 s, against 6 to 30 s. The aim was a few hundred milliseconds, so the tail misses it. Those scans were not profiled.
- On the three restarted nodes that were examined, the build took three to four cores for about 30 s, and ended 20 s or more before the node was ready. The restarted nodes' 21 leaderships scanned for at most 1.25 s.
  They began after the traffic had ended, so this run has no storm on a just restarted leader.
- **The zone's restart took 63 to 119 s, against 47 to 98 s.** Twice as many writes succeeded, and the node thread alone applies that longer root log. The build overlaps with it, and the machines had little idle time then, so it may have a share.

**One replica, `ChangeSearchBenchmark 4000000`.** Thread CPU time for a second of changes, as the medians of three alternating runs on a busy machine:

| Before | Filter in groups, one key's check, a frame decoded only as far as needed | Also the grouped loads of postings and records |
| --- | --- | --- |
| 20.2, 21.5, 20.1 ms | 12.5, 14.0, 14.0 ms | 12.7, 12.2, 11.4 ms |

The roofline is the memory's: 100,000 words of the filter, 15 cache lines for each of 2,500 passing keys, and 5 for each of about 8,000 records. At 12 to 25 ns for an overlapped miss, those 180,000 lines take 2 to 4.5 ms.
The search takes three to five times that. Its profile is flat: the filter has 11%, and no other part over 6%. A node now pays for three searches, where it paid for twelve under a backlog, unless that lasts over 10 s.

**Three nodes on eight cores, `election-scan/handover.json`,** with a million facts in a shard and 25,000 writes a second. The builds differ only by these changes. A slow function holds back the repaired revision,
a leader is paused 0.3 s into a storm, and later all nodes are killed together. `watch_scans.py` times the scans. No run had a violation. Other work shared the machine's memory and caches.

| | Before | After |
| --- | --- | --- |
| Scan of the new leader, s | 0.40, 1.76; 1.80 with other event times | 0.34, 0.73, 0.49 |
| That storm, s | 1.9, 3.0; 3.3 | 2.5, 2.3, 4.2 |
| The plain storm before it, s | 2.4, 2.1; 2.3 | 5.3, 2.6, 5.0 |
| The load, which shows the machine's speed, s | 37.8, 37.7; 37.4 | 41.4, 34.7, 42.5 |
| Restart of all nodes until the last is ready, s | 9.9, 9.4 | 11.1; at nice 10: 12.3, 13.5 |
| Then the longest scan, s | 15.9, 15.0 | 13.8; at nice 10: 11.1, 12.8 |

The plain storms of these runs are slower after the changes, but they fall into the compiler's warm-up. In one pair of runs with seven storms, the last five took 2.0 to 2.7 s before and 2.0 to 3.1 s after,
and the shard threads used 42 s and 39 s. A small cost is not ruled out.

**Missed: a restart without idle cores.** When all nodes restart on saturated cores, the build cannot run early, and the leaders still scan for over 10 s. It takes 3 µs a fact there, nine replicas build at once, and a thread gets about a third of a core.
Half of the build is the merging of buffers, which rewrites each posting about nine times. A sort of all postings would save most of that, at 80 bytes a fact of temporary memory; the index in the snapshot would save it all.


## Rejected

| Design | Why not |
| --- | --- |
| The index in the snapshot | Every snapshot grows by a quarter, all the time, to save time that a large node spends waiting for its evidence anyway. It is the remaining option for nodes with many facts and little evidence. Not built. |
| Scans for stale facts without postings | A leader would repeat a scan of about a second for each batch of changes until the build ends, on the cores that the build needs. Not built. |
| The build at normal priority | In one run with three nodes on eight cores, leaders scanned for 0 to 1.2 s in place of 16 to 18. But the nodes were ready after 21 to 25 s in place of 15 to 20. |
| The build at nice 10 | In two runs the nodes were ready after 11.6 to 13.5 s in place of 8.0 to 9.9, and even the root group's write gap grew, although the build got only 3 s of CPU time. Safepoints that wait for a starved thread are the likely cause, which was not measured. |
| One filter or search for the node | The filter is a seventh of a search's cost. The rest belongs to one replica's postings and records. |
| A repaired revision with exceptions for storms | It needs a new log record, and does not help a slow node, whose ordinary repairs lag too. |

**Wrong guesses.** I expected the filter's cache misses to dominate the steady cost. They were 14%; the serial misses behind the 2,500 passing keys were the rest.
I also took the check of a single key for a harmless shortcut. But the keys of a revision skip the facts that an earlier key has visited, so it [left a fact unrepaired](bugs/former-input-hides-stale-fact.md).
300 seeds and all tests had passed.

**A changed test.** `DegradedNodeTest.leaderThatItsScanSlowsCompletesItBeforeTheHandover` needs a scan that outlasts the detection of a degraded node. It now has 64,000 facts in place of 16,000, and the same assertions.
