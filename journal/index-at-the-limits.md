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

**The restart.** Postings need no evidence, so the node builds them after it has decoded a snapshot, at a low priority, until the replica opens (`StoreIndexer`). The replay maintains them.
No record is then checked: the log says through which revision all facts were repaired, and the evidence table's slots say which keys have a later version (`ChangedKeyScan`). A pass remains for a changed function, a recovery, and too many keys.
The same scan replaces the pass of a follower that has fallen 16 MiB behind.

**An unfinished build.** A leader reads up to 1,024 facts a step, and after 300 ms hands over to a voter that has its indexes. A follower builds without checks, and takes a quarter of its thread while a leader of its node is busy.

## Measurements

MEASUREMENTS

## Rejected

| Design | Why not |
| --- | --- |
| The index in the snapshot | Every snapshot grows by a quarter, all the time, to save time that a large node spends waiting for its evidence anyway. It is the remaining option for nodes with many facts and little evidence. Not built. |
| Scans for stale facts without postings | A leader would repeat a scan of about a second for each batch of changes until the build ends, on the cores that the build needs. Not built. |
| The build at normal priority | In one run with three nodes on eight cores, leaders scanned for 0 to 1.2 s in place of 16 to 18. But the nodes were ready after 21 to 25 s in place of 15 to 20. |
| One filter or search for the node | The filter is a seventh of a search's cost. The rest belongs to one replica's postings and records. |
| A repaired revision with exceptions for storms | It needs a new log record, and does not help a slow node, whose ordinary repairs lag too. |

**Wrong guesses.** I expected the filter's cache misses to dominate the steady cost. They were 14%; the serial misses behind the 2,500 passing keys were the rest.
And a first test of the restart seemed to show a runaway search: it had given a function and an evidence key the same name, so they shared a prefix.
