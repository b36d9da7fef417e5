# A paused node blocked the relayed calls to healthy nodes

**Found by** a developer (a model), from a lead, on real processes. The [relay's limit](relayed-unary-requests.md) had introduced the bug, so no release has it.

**Symptom.** Node 0 relayed writes of 4 MiB to the paused node 2. In 25 s, it refused 47 of 86 writes of 4 KiB for the healthy node 1.

**Cause.** All targets shared one limit of 64 MiB, and [expired requests count](relay-keeps-expired-requests.md) until the keepalive of their connection fails.

**Fix.** `RelayBudget` has 128 MiB, and admits a request while its target uses less than what is free. One stalled target takes 64 MiB, a second 32 MiB, and so on. The same run then had no refusal in 106 writes.
A fixed limit for each target would have grown with the cluster.

**Cost.** With several stalled targets, a relay buffers up to 128 MiB instead of 64 MiB.

**Tests.** `GrpcServerTest.stalledTargetBlocksNoRelayToAnotherNode`, `RelayBudgetTest`.
