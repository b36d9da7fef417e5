# `node trust-disks` was accepted where it ended no wait

**Found by** an independent tester (a model), on real processes.

**Symptoms.**

1. On a node that was cut off from a healthy majority, the command exited with 0. After the partition, the whole cluster started a recovery epoch.
2. After SIGTERM of three nodes in turn, and a start of two, it exited with 0, and the cluster stayed down. The shutdown had demoted one of the two.
3. With one replica, a learner accepted it, and the waiting root voter ignored that learner's heartbeats.

**Cause.** The called node inferred a wait from its own failing barrier, and the command reported that the request was accepted.

**Fix.**

- Each heartbeat lists the groups in which a restarted replica still lacks log positions, although the running nodes suffice. For the root group they must be a
  majority of the voters in the newest log, which shows a demotion. A shard needs a majority of its hosts, because a trusted voter can take over.
- The request needs such a report: of the root group if no node serves, and of a shard otherwise. Before `upgrade finalize`, a running majority of the layout's voters replaces the report.
- A sole voter hears heartbeats before it opens its root replica. It then opens all replicas as with `--trust-disk`, since a term raised after the open would come after its first commits.
- The command returns when the trusted nodes are ready and every shard has a leader, or exits with 4 at its timeout.

**Rejected.** Promoting the demoted root voter in case 2. That is `--force-members`, which the refusal names.

**Cost.** One heartbeat field, empty unless a replica waits. Before `upgrade finalize`, case 2 is still accepted, and the command exits with 4.

**Tests.** `OperatorRequestTest` and `TrustDisksTest`.
