# Slow disks, a blocked status, containers and removed voters

The first was found by an independent tester (a model) on real processes, and the others by reviews (models).

| Symptom | Cause | Fix | Cost | Test |
| --- | --- | --- | --- | --- |
| Beside a lagging subscriber, the status could not name a hung disk. | A shard loop writes notices to `scratch/`, and the status waited for every loop. | Those writes are timed too. While the disk is stalled, the status omits shards that do not answer in 500 ms. | Two map operations for each such write | `PartialFailureTest.statusNamesAHungDiskThatBlocksAShardLoop` |
| Voters whose syncs all took over 10 s counted as hung. | The limit was fixed. The reported failure of elections did not reproduce with syncs of 12 or 25 s, but every change of voters would now be withdrawn. | The limit is at least twice the longest recent sync. | After a long stall, the next hang is noticed later. | `MemberChangeTest.changeIsNotWithdrawnAgainBecauseAllSyncsAreSlow` |
| A learner whose syncs took over 500 ms was never promoted while entries arrived. | One request was always older than that. | The limit includes the time of its last acknowledgement, up to 5 s. A fixed 5 s promoted a learner whose disk had just hung. | A voter may be that slow. | `MemberChangeTest.learnerWithSlowSyncsIsPromotedWhileEntriesArrive` |
| A container with a CPU limit saw no busy neighbors. | The JVM's load then covers only the container. | The load comes from `/proc/stat`, for the cores that the node may use. | None | `CpuMonitorTest.neighborsOfAContainerWithACpuLimitCount`; not run in a container |
| A voter that had missed its removal asked for pre-votes twice a second. | No leader contacts it. | The leader answers with its commit. A log that lacks that entry can win no election, so the replica waits ten minutes, or for a leader. | None | `MemberChangeTest.voterThatHasMissedItsRemovalStopsAskingForVotes` |
