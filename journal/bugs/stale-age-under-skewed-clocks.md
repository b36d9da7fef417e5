# K26: a stale age was too low under skewed wall clocks

**Found by** the developers (models), who had documented it. The simulation showed it; real processes with skewed clocks did not run.

**Symptom.** A value that had been stale for 70 s had an age of 40 s, in two ways: after a commit on a node whose clock was 30 s ahead, and on a restarted node whose clock was 30 s behind.

**Cause.** An age is the difference of two times, which came from up to three clocks. Changes have the root leader's. A commit had its own node's. The present was the reader's,
or the last entry's stamp plus the time since it *applied*, which a replay or an outage makes far too late.

**Fix.** All three are on the root leader's clock: the last entry's stamp plus the monotonic time since it was stamped. A commit takes the earlier of that and its node's clock, and the present the later.
Only the root leader knows exactly when it stamped an entry, so each barrier message carries the age of its sender's last entry. A node with the same last entry keeps the greater age (`ReceivedClock`).
Each age is a lower bound, so no delay accumulates, and the next entry resets any drift.

| Rejected option | Why |
| --- | --- |
| A commit has the last entry's stamp | Safe, but the first commit after a quiet night would look a night old. |
| Each node continues from the latest wall clock among its peers | One fast clock, or a step back, would stay in every node for ever. |

**Cost.** About 6 bytes in each barrier message, from feature level 1. `commit_time_ms` is earlier by a message's delivery time, or follows the root leader's clock if that is behind.

**What remains.** On a node whose clock is behind, the age lacks the delivery time of the fastest barrier message. Below feature level 1, it lacks that of the last entry.

**Tests.** `SkewedStaleAgeTest`. Both cases failed without the fix.
