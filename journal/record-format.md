# Record format

## Problem

A replica of a fact took 521 to 549 bytes of memory and about 405 of disk at 40 million facts, against targets of 300 and 200. A
quote's record was about 305 bytes, of which its value was 48. The same bytes go through the log three times for each commit.

## Where the bytes were

Sizes are counted from the encoding, for a quote with three input facts.

| Part | Before | Now | How |
| --- | --- | --- | --- |
| Key and function | 20 | 7 | The shard's dictionary has the prefix and the function's name. A decimal suffix is a varint. |
| Direct inputs | 70 | 28 | The same, for their keys. |
| Hashes of the fact's key and of its input facts | 32 | 0 | Computed from those keys. |
| Function hashes | 32 | 2 | The set is one dictionary word. |
| Evidence hashes | 48 | 48 | A lookup needs them, and their keys are not in the record. |
| Value, versions, token and lengths | about 100 | about 90 | |

A lookup does not compute the missing hashes unless a fact or a function has changed since the commit was validated.

## Result

One run each on 32 vCPUs with 6 shards, together with the working prefetch and the new reverse index of
[staleness-detection.md](staleness-detection.md). The earlier version's run waited twice as long for the host's CPUs, and its
usual figure is 259,000 commits/s.

| | Before | After |
| --- | --- | --- |
| Peak commits/s | 210,000 | 336,000 |
| Commits per server CPU-second | 15,000 | 27,400 |

Without the prefetch, on 18 cores of a busy machine, this change and the index went from 15,800 to 18,000 commits per CPU-second, one
run each. [docs/scaling.md](../docs/scaling.md) has the memory and the disk use.

## Rejected on paper

- **Compressing in each replica, outside the format.** Followers would decode and encode each commit, and the log would not shrink.
- **Dropping the closure's versions.** The validated revision is enough for a lookup, but `explain` promises each version.
- **A word for the function hashes with their revisions.** Every deployment would add words, which are never removed.
- **A word for any prefix.** Keys such as `user/17/cart/3` would fill the dictionary, so a word has no digit. A full dictionary only costs bytes.
