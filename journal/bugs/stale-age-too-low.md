# T34: `stale_age_ms` was too low

**Found by** an independent tester (a model), on real processes.

**Symptom.** A lookup got a value older than its `max_stale_age_ms`: by up to 800 ms on a leader behind a slow link, and by the whole step after the wall clocks stepped back.

**Cause.** The age counted from the later of the change and the commit, whose time was read after its barrier. It was a difference of wall-clock times, clamped to 0.

**Fix.**

- A known first change decides the age. The start of a burst does not, since under a feed it precedes the commit. A commit's time is the start of the node's last completed barrier, or the time of its last revision if that is later.
  No change that the commit lacks was acknowledged earlier. That also covers an early cutoff, which has no barrier of its own.
- Each entry has a monotonic and a wall-clock stamp. Every node records where their difference drops, as at a step or a leader with a slower clock, and adds the
  later steps to an age. The root leader logs an entry after a step of 500 ms.
- The present is at least the last entry's time plus the monotonic time since. A negative age is withheld.

| Option | Why not |
| --- | --- |
| Withhold only a negative age | A step shorter than the age still lowers it. |
| Store log-clock times | That clock loses time at each election, and rows and commits would need a new format. |
| Only the node's own barrier times | They need no wall clock, but every restart would withhold all older values. |

**Left.** Clocks that differ needed [another fix](stale-age-under-skewed-clocks.md). A step while all nodes are stopped is seen only as far as
it puts the clock before the last entry.

**Cost.** `commit_time_ms` is earlier by about a barrier, or by up to 100 ms for an early cutoff on an idle node. Under a feed that starts after a step, the age of an older
commit is too high by the step. The snapshot's header has up to 16 steps, which 0.6.0 ignores.

**Tests.** `StaleAgeTest.ageCoversAWriteThatOverlapsTheCommit`, `ageIncludesABackwardStepOfAllWallClocks` and `ageIsRightOnALeaderWhoseWallClockIsBehind`.
