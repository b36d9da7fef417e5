# A rollout completed although its facts had no value

**Found by** independent testers (models).

**Symptom.** `rollout --wait` exited with 0, and could then not be aborted, although all moved facts were behind a guard, needed an undefined input, were still running,
or had made their dependents fail. Each old failure that the new version repaired permitted a new one. Repeating the command accepted the failures of a paused rollout.
A lower percentage moved nothing back, and exited with 0. After elections, the counts were wrong in 10 of 48 rollouts.

**Cause.** The pacer had its own rule for what counts: the active repairs whose cause was the rollout, and the total of the function's failures. The counts of changed facts were in the leader's memory.

**Fix.** Each shard counts by the rule of waits (`RolloutCensus`): a fact is unrepaired from its move, or that of a fact in its closure, until it has a commit that reflects it.
A failure is new if its withdrawal has a later version than the shard had at the start or the last `resume`. The rollout's row has those versions, so neither an election nor a repeated start changes the answer.
A blocked fact stops the steps. The counts of changed facts are logged with their commits. A start below the moved share is refused.
If `set-version` has completed the rollout, the command waits for the repairs of that write.

| Option | Verdict |
| --- | --- |
| A `WaitForRepairs` query for each step | It cannot tell old failures from new ones, or blocked facts from running ones, and it counts the buckets that have not moved. |
| Counters of blocked facts in the engine | Every state change of a task or row would have to know whether the closure names a moved bucket. |
| Passes over the stale facts, for at most a tenth of the shard's time | Chosen. The steps run at most 16 buckets ahead of the last pass. |
| Stop at every blocked fact | If the old workers are gone, a total waits for facts that have not moved, which is a deadlock. In that case the steps go on, and only the end waits. |
| Move facts back for a lower percentage | Not built: an abort does that. |

A fact that never had a value has no withdrawal, so for those facts a rise of the function's total still decides. The first fix took an undefined input in any bucket
for a failure of the new version, as a tester (a model) found.

**Cost.** From feature level 1 on: one more operation in a shard entry that has moved facts, a few bytes for each function in a shard's snapshot, and a version for each shard in the rollout's row.
Many stale or FAILED facts slow a rollout, since each pass reads their records. Below that level, rollouts behave as before.

**Tests.** `RolloutCompletionTest`, `RolloutTest.rolloutOutlivesElectionsAndARestartFromASnapshot` and `CommandsTest.namesAMissingWorkerVersion`.
The simulation's oracle now checks rollouts and refused reads. Of the 300 seeds from 27,001, the old code fails 3 for a rollout, 7 for a wait and 4 for a listing. The new code passes the 1,500 from there.
