# Under a root leader of 0.6.0, a stop does not count toward a time to live

**Found by** an independent tester (a model), after a restart of all nodes of a mixed cluster.

**Symptom.** With a root leader of 0.6.0, all three nodes returned a quote as VALID 11 to 12 s after its rate's deadline, in four of four restarts. With an upgraded leader beside two old nodes, none did in three restarts.

**Cause.** This is K25 of 0.6.0: its leader continues the log's clock from the last entry. Only the leader stamps entries and logs expiries.

**Why upgraded nodes do not refuse reads.** They see the wall-clock stamps jump at a term's start, as they also do under a leader with a skewed clock. A refusal would last for up to the length of the stop,
and the clients would fail over to the old nodes, which give the same answer. Adding the time later would expire the records early that were put since.

The changelog's upgrade step states the limit.
