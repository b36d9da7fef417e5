# A recovery gives a version a second notice if a node lags the root group's epoch

**Found by** an independent tester (a model), with six processes and a throttled snapshot download.

**Symptom.** After `--trust-disk`, one version of a shard had notices for two facts.

**Cause.** The shard's survivor was a deposed leader with an uncommitted commit, and began the shard's epoch before it had installed the root group's.
`FactStore.shiftVersions` took a current commit as proof that it followed the root group's epoch, and then [renumbered nothing](revived-notice.md).
It asked the local evidence table, in which an old commit is still current.

**Fix.** A node with a recovery flag raises the terms of all its groups to one clock value, so the shard's own epoch shows the lowest epoch that the root group will have.
A commit keeps its version only if it is current and its revision has reached that value. A barrier on the root group was rejected: it can pass before the root group's epoch begins.

**Cost.** If a shard's epoch precedes the root group's, a lagging replica can return a withdrawn commit as VALID until either epoch reaches it. Its inputs are then still current.

**Test.** `VersionShiftTest.commitFromBeforeTheEpochIsShiftedWhileTheRootReplicaLags`.
