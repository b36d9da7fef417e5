# A silent root voter without a spare in its zone was not replaced

**Found by** an independent tester (a model), as a regression of [the fix for zones](root-majority-in-one-zone.md). No release had it.

**Symptom.** With the zones a, b, c and a, the root group had two voters for ten minutes after b had failed. Any second failure stopped the cluster, even after b had returned.

**Cause.** The spare's vote would let zone a acknowledge writes alone, so the planner refused it.

**Fix.** A group of three gives the spare the vote. While a zone or machine that the shards can lose has the root majority, the nodes outside it are *witnesses*: the leader commits an entry only once one of them has stored it, as a voter or as a learner.
That only delays commits, so Raft's safety does not depend on it. Dropped nodes are no members, so a recovery waits for none.

| Second failure, with b down | 0.6.0 | Before | Now |
| --- | --- | --- | --- |
| A node in a | Continues | Stops | Continues |
| c | Continues, with writes only in zone a | Stops until c returns | Waits until b or c returns. Every shard is down in that time anyway. |
| Zone a | Stops, and can lose writes | Stops | Stops |

| Option | Why not |
| --- | --- |
| Four voters, the silent one included | Any second failure stops the group until a node returns. |
| A takeover for the root group | It has no arbiter. |

**Cost.** The vote moves twice for each restart of b. Witnesses get their entries from the leader itself. A group of five is unchanged, because its four voters outlast a second failure.

**Tests.** `RootWitnessTest`. `LayoutPlannerTest.replacementOfASilentVoterLetsNoZoneCommitAlone` replaces a test that demanded unchanged voters.
