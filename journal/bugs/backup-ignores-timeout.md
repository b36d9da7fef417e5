# `backup create` ran far beyond its timeout

**Found by** two independent testers (models). Beside two paused nodes it ran for 235 s with a timeout of 20 s. Beside a hung disk it never ended.

**Cause.** Only the pauses between attempts counted toward the timeout. The root group was captured on whichever node had sent the topology, and a silent capture was awaited for as long as that node answered a call that needs no disk.

**Fix.** The timeout counts all time from the first failure. The root group is captured on a ready node, and an attempt ends when its node reports a stalled disk.

**Cost.** Each attempt reads every node's status, which takes 2 s beside a paused node. The last attempt can still end after the timeout.

**Tests.** `CaptureRetriesTest`, `FailedNodeTest.rootGroupIsNotCapturedOnANodeWithAStalledDisk`.
