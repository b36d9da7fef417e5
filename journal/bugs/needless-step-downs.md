# A leader stepped down where no successor could do better

**Found by** a review (a model). Both cases were confirmed in virtual time.

| Case | Cause | Fix |
| --- | --- | --- |
| Two of five voters downloaded a snapshot, and a third failed. The leader stepped down, and its node was degraded for 5 minutes for a loss of large packets. | The entries that a member had missed counted as lost until its next acknowledgement, which follows the download. | That rule also needs a voter that loses entries and needs no snapshot. |
| The disk of one of two root voters hung. The other gave up its term after 10 s, and needed an election afterwards. | It made way for a takeover, which the root group does not have. | The root leader stays. |

**Rejected.** Forgetting the losses of a downloading member. It would then count toward the majority of a leader that really loses its entries.

**Cost.** None.

**Tests.** `SnapshotTest.leaderReportsNoEntryLossWhileItsMajorityWaitsForDownloads`, `SnapshotTest.leaderWhoseEntriesAreLostIsReplacedWhileAFollowerDownloadsASnapshot`, `PartialFailureTest.rootLeaderKeepsItsTermWhileTheDiskOfTheOnlyOtherVoterHangs`.
