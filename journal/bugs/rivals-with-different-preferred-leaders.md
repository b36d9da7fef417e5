# Rival candidates with different preferred leaders split the votes again and again

**Found by** an independent tester (a model), with a round trip of 200 ms, after `factd node add` and the restart of one node.

**Symptom.** After its leader was killed, a shard had no leader for minutes, although the other two replicas reached each other.

**Cause.** Of two rivals with equal logs, the first in the campaign order campaigns again. That order starts with the preferred leader, which a replica
takes from the layout when it is opened. A move changes the preferred leader, so a restarted replica had another order, and both rivals were first.
The order also depends on the node count, which differs while a node lags.

**Fix.** A tie is decided by a hash of the group id and the node id, which is the same on every node.

**Left as it is.** The delays before a pre-vote, and the preemption of one, still use the campaign order. A difference there ends with the first attempt, after at most three ticks.

**Cost.** The preferred leader no longer wins every tie, so a leadership may be transferred once more.

**Test.** `LongRoundTripTest.survivorsWithDifferentPreferredLeadersElectALeader`.
