# The age of a stale value

## Problem

Under a feed of 50 changes a second, 36 to 83% of the lookups on its dependents were STALE, and a caller could not tell a value that was 1 s old from one
that was a day old. The age must be an upper bound, so it has to count from the first change that superseded the value.

## Options

| Source of the time | Why not |
| --- | --- |
| The key's last change | No upper bound: under a feed, a day-old value looks 20 ms old. |
| The commit | Tight under a running feed. But a quiet quote that has just gone stale looks a day old. It is the fallback. |
| When the leader found the fact stale | The search lags, so it is no upper bound, and an election loses it. |
| A ring of recent changes on each node | It needs an index that every write updates, and a restart empties it. |
| **Two changes in the key's row** | Chosen. |

The row has its last change, and the first after a minute without one, each with the version that it replaced. If that version is at most the commit's
validated revision, the change is the first that the commit lacks. The second pair covers a feed that starts after a quiet night: without it, every fact
behind the first repair window would fall back to yesterday's commit.

## Clocks

The stored times are wall-clock times. [The bug entry](bugs/stale-age-too-low.md) says how steps, skew and a late commit are kept from lowering an age.

## Cost

A rewritten row grows by about 12 bytes; a record's first version has no times. Applying a change reads the old row once more. A VALID lookup and a commit
do nothing new, and a STALE lookup does only if it asks for the value. The cost on the write path was not measured.

Segments are not searched, because a lookup must not cost O(closure). A total therefore counts from its commit.

## Tests

`StaleAgeTest`, and `STALE_AGE_IS_UPPER_BOUND` in every simulation seed.
