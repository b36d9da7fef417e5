# The simulated Raft kept the members of an empty log across restarts

**Found by** the simulation, with seed 91,069,854. It is a fault of the simulation, and not of the product.

**Symptom.** After `--accept-loss`, a shard had two leaders, and one replica never caught up.

**Cause.** One node had an empty log from an earlier start, with the voters of that time, of which only it had survived. So it forced other members than its peers.
SOFAJRaft stores no configuration before the first entry, and gets the layout's members at each start.

**Fix.** An empty simulated log takes the known members at each start too.

**Cost.** None.

**Test.** That seed passes with this change alone. No fixed test covers it.
