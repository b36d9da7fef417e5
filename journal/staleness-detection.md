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

The cost is size: a quote has 14 closure entries. [record-format.md](record-format.md) stores 6 of them.

A closure above 40 entries becomes a shared segment. Its check is cached with the count of evidence changes,
and a later check searches it only for the changes since.

## The leader finds dependents

The first design gave only the leader a reverse index, of 8 bytes a posting, which it built in a scan of its shard. Postings were never
removed, and a mostly obsolete index was rebuilt. [election-scan.md](election-scan.md) replaces that. The fact table is ordered by the 32 bits of a fact's hash that a posting has, so facts need no ids.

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

It was in fact zero. A later profile still showed the misses in the probes and none in the prefetch loops: the optimizing
compiler removes a load whose value has no use, even an acquiring or opaque one. Each load now feeds a branch that is never taken.
One profiled run before and after, on 18 cores of a busy machine: lookups per CPU-second went from 237,000 to 394,000, and commits
per CPU-second from 18,000 to 22,500. The machine's load differed between the runs, so these are upper bounds.

Probes of the evidence table were then 15% of the shard threads. A repair checked a closure five times, and now does so once:
the three checks that expect a stale record look at the changed key first, and a commit compares its closure only with the keys
that changed since its lease, if those are few. This change was not timed by itself.

## A new leader's scan

The scan took 8 s for each million facts, so at 40 million facts a storm with a node killed took 6.4 to 10.5 times its floor. Each
posting went into a small array on the Java heap: three dependent misses, nine times for each fact. Postings now go to the end of a
512-byte chunk off the heap. That is a store, for which nothing waits, and the table grows one bucket at a time. A query reads about
200 postings instead of 30. [scale.md](scale.md) has the result. Keeping the index on followers would remove the scan, but costs about
90 bytes for each replica instead of 30, and was not built.

## Growth of a table

With 30 million evidence records, one put copied a whole hash table, on every node at once, and peers timed out at 8 million. A large
table now has 128 partitions whose sizes are staggered over one growth step.
