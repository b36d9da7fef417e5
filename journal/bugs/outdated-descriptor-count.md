# A burst of connections got a share of descriptors that the logs had taken

**Found by** one failure of `ConnectionLimitsTest.idleConnectionsLeaveDescriptorsForTheLog` with 300 shards: the node accepted connection 171, with a bound of 170.

**Cause.** The [count of open descriptors](descriptors-with-many-shards.md) was cached for a second. A readiness probe could take it before the logs were open, and a burst within that second
then got half of nearly the whole limit. With the cache extended to a minute, the test failed in the same way.

**Wrong guesses.** The CPU monitor's reads of `/proc`, and the selectors of new threads. Further open descriptors lower the share, so they cannot exceed this bound.

**Fix.** The count also expires when the connections have grown by a sixteenth of the descriptors that were open. The test then passed with the cache of a minute too.

**Cost.** In a burst, each accepted connection scans at most about 17 directory entries, amortized.

**Test.** `DescriptorCounterTest.burstOfConnectionsRefreshesACountFromBeforeTheLogsWereOpened` failed without the fix.
