# `--force-members` beside running nodes stopped or split the cluster

**Found by** an independent tester (a model), on real processes.

**Symptom.** Node 0 started with `--force-members 0` while nodes 1 and 2 served. Either they exited with status 0, and their
acknowledged writes were gone, or a short partition let both sides start an epoch. If that of the dropped side was higher, both sides
served for good, and `factd status` found no problem.

**Cause.** Nothing checked that the dropped nodes were down. The forced replica answered their requests with its raised term, and
any leader of such a term starts an epoch. A node accepted its own drop only from a layout with a higher generation.

**Fix.** Four independent parts:

- The node probes the members that it would drop, and exits with status 2 if one is ready or most root voters respond. It also
  probes the listed nodes if they are no majority: one that serves reveals a majority that this node cannot reach.
- Until its layout follows the recovery, the node neither sends to nor hears unlisted nodes (`PeerFilter`).
- A node accepts its drop from any member's layout, stores that layout, and exits with status 3. This also ends a second split that the
  report did not have: dropped nodes that restart wait for the survivor, `status` suggests `--trust-disk`, and that gave them the later epoch.
- `factd status` reports several root leaders.

**Rejected.**

| Option | Reason |
| --- | --- |
| A probe on the peer port | A restore has no node certificate, and the handshake differs between releases. The gRPC health check needs no token, and already honours the cluster uid. |
| Refusing if any dropped node responds | A node without a majority serves nothing, and the operator may be unable to stop it. It is logged, exits, and keeps its files. |
| Exit status 1 for the refusal | The systemd unit would repeat the start every 2 s, until the majority was unreachable for a moment. |

**What remains.** A majority that the probe cannot reach keeps serving until it reaches a survivor. A listed node that has no layout, or
that lacks the flag, filters nothing, so it can still pass the term on; the dropped nodes then exit at their first contact, unless
each side has dropped the other. The forced nodes now [wait for every flag](listed-node-without-the-flag.md).

**Tests.** `ForcedMembersTest`, `ForcedMembersCheckTest`, `MemberProbeTest`, `UnlistedNodeTest`,
`RejoinTest.ignoredNodesDoNotAdoptTheTermOfARecovery`, `ClusterSummaryTest.twoRootLeadersAreAProblem`.

**A hole in the first fix.** A node with its logs, two damaged layout files and `--address` knew no member, so it probed nobody, and dropped a healthy majority.
It now refuses the flag until it has a layout file or `--nodes`. `ForcedMembersCheckTest.nodeWithReplicasAndNoLayoutNeedsTheMembersInItsOptions` covers that.

**A second hole.** A list with a majority of the root voters skipped the probe of the listed nodes, and a list of all nodes skipped every probe. So `--force-members 0,1,2` on one node, beside two that
served, started an epoch, which recomputes every fact and resynchronizes every subscriber. Every other node is now probed, and one that is ready refuses the flag. Nodes that have started with the flag
are not ready before the last listed one has replied. The test that allowed a serving survivor now expects the refusal: `ForcedMembersCheckTest.servingSurvivorPreventsARecoveryWithAMajority` and `WithAllNodes`.
