# T33: an outage just after an election extended a time to live

**Found by** a developer (a model), by reading the [earlier fix](outage-extends-time-to-live.md). The simulation then showed it: a record of 30 s lived for 49 and 50 s.

**Cause.** A term's first entry set the log clock without a check for lateness, because its leader's clock may really be behind. If an outage delayed its commit, the next leader continued from the outage's start.

**Fix.** `ReceivedClock` keeps the clock of the earlier terms beside the new one until an entry has writes, and the next leader takes the later of the two. Until then no deadline depends on the new clock, so nothing expires early.
A leader appends no writes before its first entry has committed. A follower that has writes of the term has therefore received that entry in time, and recognizes them as late.
A leader also knows when it stamped its own entries, and [tells its peers](stale-age-under-skewed-clocks.md).

**Rejected.** Comparing the two terms' wall-clock stamps. A skewed clock would then expire records early.

**Cost.** The first writes of a term wait for one more commit.

**Tests.** `ExpiryTest.outageThatDelaysTheFirstEntryOfATermCountsTowardATimeToLive`, with the same and with another next leader. Both failed without the fix.
