# Staleness detection

## Problem

A lookup must decide at once whether any transitive input has changed, on any replica, while the leader
must find all dependents of a change without a log entry for each.

## Lookups compare closures

A record holds its closure as sorted 64-bit key hashes with versions, and a lookup probes the node's version
table for each. These alternatives were rejected on paper:

- **Eager marks on every replica.** Each replica would need the reverse index, and lookups would wait for
  the marking of a storm.
- **Key ids for each shard.** A shard's quotes share few inputs, so the dictionary would have about five
  entries, or 250 bytes, for each fact.
- **Shorter hashes.** 48 bits collide among 30 million keys. With 64 bits a collision cannot give a wrong
  VALID: a write of a colliding key is refused.

The cost is size. A quote has 14 closure entries and about 305 bytes, above the target of 300 with indexes.
Deriving the hashes of its own key, function and direct inputs from their names would save about 57 bytes,
and was not tried.

A closure above 40 entries becomes a shared segment. Its check is cached with the count of evidence changes,
and a later check searches it only for the changes since.

## The leader finds dependents

Only the leader has a reverse index, of 8 bytes a posting: 32 bits of the key's hash and 32 of the fact's. The
fact table is ordered by those bits, so facts need no ids. Postings are never removed; a candidate is checked,
and a mostly obsolete index is rebuilt. A new leader scans its shard for stale facts anyway, and builds the
index in the same pass.

## Bugs

- **Two values with one version.** The node loop applied each write of a coalesced revision to the table in
  turn, and a shard thread leased an intermediate value with the final version. The history checker saw
  wrong VALID answers in three of its first four seeds. The simulation cannot, because it runs a task
  atomically. An entry is now staged, and only a key's last row reaches the table.
- **Early cutoff ran ahead of the table.** It used an input from a leader whose evidence table was newer, so its notice
  named a revision at which the commit was not current. The recommit now waits for the table. Two of the first 100,000
  simulation seeds found it (33463, 86331).
- **Version 0 for a dropped tombstone.** A new leader that lagged still had the dropped row, found the fact stale and
  remembered that, so the fact got a second commit for the same versions. An absent key is now recorded with the revision
  of the last drop. Five of those seeds found it (27119, 30413, 65972, 75167, 76364).
- **A deposed leader answered a watch** from a store that lacked a sweep. See [scale.md](scale.md).

## Cache misses

A dependent load that misses the cache took 447 ns on the test machine, or 290 ns with huge pages, and table
probes and record copies were about a third of the shard threads' time. Reads now touch the slots of a batch,
then its records, so that the misses overlap. One run before and after, on a busy machine, showed no gain in
lookups per CPU-second (262,000 and 265,000). Commits per CPU-second went from 12,900 to 16,500, together with
the change in [scheduling.md](scheduling.md) and a change of collector. The gain of the prefetch by itself is
therefore unproven.

RocksDB was not measured as the fact store. The off-heap table was chosen because a lookup needs no lock,
no JNI call and no decoding of blocks.
