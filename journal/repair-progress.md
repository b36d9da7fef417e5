# Waiting for the repairs of one write

## Problem

A loop that waited for every fact to be VALID hung on 19 facts that had nothing to do with the write, and on FAILED ones.

## Options

| Option | Verdict |
| --- | --- |
| The engine counts unfinished repairs by the revision that caused them | A fact that was already stale is counted under the earlier revision. Counting only revision R misses it, and counting all revisions up to R hangs on unrelated facts again. Not built. |
| Each poll reads the record of every stale fact | Exact, but the cost of each poll grows with the storm. Not built. |
| The leader collects candidates from the reverse index once, and each pass drops the repaired ones | Chosen. Commits do no work for it. |

A pass probes the task table for each remaining candidate. It reads the records of newly failed facts and of the first 1,024
unfinished ones, which makes the end of the wait exact, also under churn. Passes are 2 µs apart for each candidate.
That interval is meant to keep a wait near 5% of the shard's thread; the share was not measured.

The node polls the leaders, so a leader keeps no waiter, and an election only costs a new collection.

## What the first design missed

- A dependent stays FAILED until its shard hears that its input is repaired. For a moment, no shard has a stale fact. Failures
  therefore end a wait only after the counts have been constant for 250 ms.
- A fact that has only ever failed through an input has no closure that names the record, so the index does not find it.
  A second query for all facts without a value was started and dropped, because it would slow unrelated waits. A failed input
  now sends up to 256 keys that its run read, and the reader's shard adds them to its index.
- The Java SDK hedges a read after 50 ms, so it sends polls of 20 ms in place of one long call.
