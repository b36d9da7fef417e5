# `factd status` showed only an empty node

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a power cycle of five nodes, one of which had an empty disk, 5 of 12 calls listed only that node, and omitted the waits of the others.

**Cause.** The client took the members from the first node that answered.

**Fix.** If that node has no data, the client takes the members from another endpoint. It waits until one has data, or all have answered or failed.

**Cost.** If no node has data and an endpoint is silent, the call takes up to 2 s longer.

**Test.** `EmptyNodeStatusTest`.
