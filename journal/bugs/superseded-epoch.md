# A replica whose epoch was superseded did not catch up

**Found by** the simulation's recovery phase, in 1 of 1,100 recoveries.

**How it shows.** After a recovery with quick changes of leader, one replica keeps catching up, and its node is not ready, until the leader saves its next snapshot.

**Cause.** The leader of term T starts its epoch after the leader of term T + 1 has. Its snapshot has index T and term T + 1, so it can win the next election.
The other replica has applied index T + 1. It rejects the new leader's entry at that index, and the leader's snapshot is older than its own.

**Fix.** That of [the same bug on real processes](two-epochs.md): an epoch starts only in its own term.

**Cost.** That of the same fix: two more thread switches for each epoch, and a recovery needs a term that outlasts one replay of the log.

**Test.** `SupersededEpochTest.replicaWithASupersededEpochCatchesUp` failed before the simulated Raft had that rule.
