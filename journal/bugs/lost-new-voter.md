# With five replicas, a lost new voter blocked every later change of the root voters

**Found by** an independent tester (a model), on real processes. The [fix of N14](n14-new-voter-restart.md) caused it.

**Symptom.** Nodes 3 and 4 were dead. Node 5 replaced node 4, and was lost before its promotion. No later `factd node replace` ended.

**Cause.** The log could drop node 4 only once a new voter was promoted. The planner waited for that drop, unless the layout had fewer voters than replicas, and node 5 had filled it again.

**Fix.** The planner counts only the voters that the log has too. It then replaces node 5 like any failed voter.

**Cost.** None.

**Test.** `MoveTest.newVoterThatIsLostBesideTwoDeadOnesCanBeReplaced`.
