# A wait missed the evicted readers of a newly defined input

**Found by** a developer (a model), by reading. A scenario test showed it. It was not shown on real nodes.

**Symptom.** Past the task limit, facts needed an undefined input. It was defined, read the written key and committed. A wait for that write succeeded while those facts were STALE.

**Cause.** Their leader took the absence of a local record for an undefined input, although its node had no replica of the input's shard.

**Fix.** It does so only if its node has a replica of every shard.

**Cost.** On other nodes, such evicted facts can now make every wait time out until the input is defined, as those of a blocked input already did. Avoiding that needs a query to the input's leader.

An independent tester (a model) saw neither the bug nor this cost on two real nodes with 56,000 readers, for an unknown reason.

**Test.** `StatusRowWaitTest.waitCoversReleasedReadersOfANewlyDefinedInputWithoutALocalReplica`.
