# A recovery gives a version a second notice if a node lags the root group's epoch

**Found by** an independent tester (a model), with six processes and a throttled snapshot download. **It is open.**

**Symptom.** After `--trust-disk`, one version of a shard had notices for two facts.

**Cause.** The shard's survivor was a deposed leader with an uncommitted commit, and began the shard's epoch before it had installed the root group's.
`FactStore.shiftVersions` takes a current commit as proof that it followed the root group's epoch, and then [renumbers nothing](bug-revived-notice.md).
It asks the local evidence table, in which an old commit is still current.

**Not fixed.** The decision needs the root group's epoch from another source than the local table.

**Test.** `VersionShiftTest.commitFromBeforeTheEpochIsShiftedWhileTheRootReplicaLags` is expected to fail.
