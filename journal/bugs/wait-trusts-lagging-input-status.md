# A wait ended before a reader's leader had learned of its input's commit

**Found by** a developer (a model), while fixing [an earlier bug](wait-ends-before-evicted-readers.md). Scenario tests showed it. It was not shown on real nodes.

**Symptom.** New facts read a blocked input with over 256 keys. The input committed during a wait, which succeeded while the readers were STALE.
Past the task limit, that took a lagging replica of the input on the readers' leader. Below it, delayed messages between the two leaders had the same effect.

**Cause.** The input's shard counted the input as repaired, while the readers' shard still counted them as blocked by it. Only a delay of 250 ms reconciled the two.

**Fix.** Each shard reports its last fact version from when its counts last changed. It also reports through which version of each input's shard it has judged its blocked facts.
For an evicted fact, that is the version of the local replica. For a task, the input's leader sends it on request, in order with its updates. A wait ends only if no such version is behind.
The check of an evicted fact also ignores a copy of the input that a split has left in the parent shard.

**Rejected.** Comparing with each shard's present version would never end a wait under continuous commits. The waiting node cannot keep the versions either, because the SDKs wait in many short calls.

**Cost.** `ShardProgress` and `ShardMessage` each have two new fields. While a wait has facts of unknown dependence, their leader exchanges one more message with each input's leader every 100 ms.
A hash does not determine the shard, so with evicted blocked facts any lagging replica on their leader's node delays the wait. A leader of 0.4.0 sends no versions, and is believed.

**Tests.** In `StatusRowWaitTest`: `waitCoversReleasedReadersOfAnInputWhoseLocalReplicaLags` and `waitCoversReadersWithinTheWindowWhileTheUpdatesOfTheirInputAreDelayed`.
`continuousCommitsInTheShardOfABlockedInputLetAnUnrelatedWaitEnd` checks that waits still end.
