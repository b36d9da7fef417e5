# A demoted root voter that ran, but never caught up, could not be replaced

**Found by** an independent tester (a model), by reading. The simulation showed it.

**Symptom.** `factd node replace` did not end until the old node was stopped.

**Cause.** The planner changed the root voters only if each one that the log lacked was silent. This node sent heartbeats, and was never promoted.

**Fix.** The planner does not wait for the promotion of a node that is leaving and not ready.

**Cost.** None.

**Test.** `MoveTest.demotedVoterThatRunsButNeverCatchesUpCanBeReplaced`.
