# R15: a running voter was demoted when its relay died

**Found by.** the simulation. Seven stalled seeds of [the last verification](../verification-0.4.0.md) had been classed as not promised.

**Symptom.** With a dead node timeout of 1 s, a running voter was demoted, and the kill of another then stopped its group.

**Cause.** A seed repeats only on its commit, so each fix was applied to that commit, and switched on when the seed's random faults end.

| Seeds | Cause | Result |
| --- | --- | --- |
| 44338491, 44392368, 44729901, 44796339, 46134501 | A removed node exited while it relayed a link. The route kept it for 500 ms, which was also the demotion timeout. | All five pass, although the fix also shifts the time or the target of the kill in most. |
| 44675523 | A voter was still demoted beside the kill. Its trace suggests a pause that outlasted the random faults. | It still stalls. The group has no majority of voters, which [demotion makes unavoidable](../identity.md#a-dead-voter). |
| 44950218 | "Second disk" was a wrong diagnosis. One candidate could win, but another with a faster clock always had the higher term. | Only the simulated Raft has this livelock, because it has no pre-votes. It passes once a replica defers to a newer log. |

A later rerun on the same commits confirmed that all seven stall. With only the route's fix, switched on in the same way, six pass, now including 44675523, and 44950218 still stalls.

**Fix.** A route leaves a relay that has itself been silent for 150 ms.

**Failed attempt.** A scenario of five nodes with a killed relay kept the vote without the fix too, so it is no test. The seeds themselves have other schedules on this code.

**Cost.** None.

**Test.** `RouteTableTest.leavesAFailedRelayBeforeItsPeerCountsAsSilent`.
