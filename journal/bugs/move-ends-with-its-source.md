# A move ended while its source still voted

**Symptom.** Three seeds with overlapping failures stalled. A shard's replicas waited for a node that had been removed, and had deleted its files.

**Cause.** A leader reported a move as finished when its members equalled the members that it planned next. While two replicas of the target are
down, that plan keeps the source as a voter. The layout then ended the move, and the group lost one of its two voters for good. Two demotions
suffice for that, but the seeds reached it only once they had [takeovers](../takeover.md).

**Fix.** A move ends only when every voter is in its target. `TakeoverTest.moveDoesNotEndWhileItsSourceIsOneOfTwoVoters` failed before.

**Seen beside it.** In one of these seeds, two nodes passed a leadership back and forth every 100 ms. A degraded node may hand it to the voter that
is being replaced, which must hand it on before its removal. That voter is no longer a successor; see `DegradedNodeTest`.
