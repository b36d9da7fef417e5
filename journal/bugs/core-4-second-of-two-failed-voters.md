# Replacing the second of two failed voters never ended

**Found by.** an independent tester (a model), on real processes.

**Symptom.** With five replicas and nodes 3 and 4 down, `factd node replace 4 5=...` gave node 5 the root vote of node 3, and node 4 stayed a leaving member.

**Cause.** With one voter too many, `VoterPlanner` removed the first demoted one.

**Fix.** It always uses its one order: a leaving or dead voter first, then a silent one.

**Cost.** None.

**Test.** `LayoutPlannerTest.newVoterTakesTheVoteOfTheLeavingNodeAndNotOfADemotedOne`.
