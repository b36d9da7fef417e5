# K2: a listed node without `--force-members` passed the recovery's term on

**Found by** a developer (a model), as a limit of an [earlier fix](forced-members-beside-running-nodes.md). `UnlistedNodeTest` showed it in the simulation.

**Symptom.** The dropped nodes started an epoch of their own, at least as high as the survivors', so `FACTD_MIN_EPOCH` admitted them.

**Cause.** Only a node with the flag ignores the unlisted ones. A listed voter without it took the term from the survivors, and answered the old leader with it.
The first guess, that any such node passes the term on, was wrong: a learner did not in six runs.

**Failed attempt.** A forced replica raised its term by 1,000 once all survivors had replied.

| The link to the dropped nodes returns | Their epoch, less the survivors' | With that change |
| --- | --- | --- |
| While the recovery waits for a survivor | 0 | -1,000 |
| Just after the survivors' election | +1 | +1 |

The node must learn every term in which it votes, so no choice of terms closes the second case.

**Fix.** `SurvivorCheck` keeps a forced node's root replica closed until the heartbeat of every listed node shows a recovery flag. No term exists before that. Heartbeats of 0.6.0 have that field too.

**Cost.** A recovery in which a listed node lacks the flag used to succeed, against the manual. It now waits, and the status names that node.

**What remains.** These listed nodes still filter nothing:

| Node | Why it was not fixed |
| --- | --- |
| It restarts without the flag, after the last survivor's start and before the new layout. | A stored list would also isolate the nodes of a recovery that an operator abandons, and a cut-off node cannot tell the two apart. |
| It has an empty disk. | It cannot know whether the recovery is over, and must then reach the nodes that were added since. |
| By reading: it has missed an earlier recovery, or has `--trust-disk` instead. | The first takes that recovery's layout for the end of this one. The heartbeat does not say which flag the second has. |

The first two gave equal epochs on both sides, in each of 24 simulated runs. The dropped nodes exit when they get the survivors' layout.

**Tests.** `UnlistedNodeTest.droppedNodesHaveALowerEpochBesideAListedNodeWithoutTheFlag` was an expected failure. It waited for the old leader to learn the term, which no longer happens, so it now
runs for a fixed time, and then completes the recovery. `droppedNodesHaveALowerEpochAfterASurvivorHasRestartedDuringTheRecovery` is expected to fail.
