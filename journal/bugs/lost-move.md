# After a recovery had lost a move, the shard had no leader

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `--trust-disk` on an old copy, two voters of a shard waited for the log position of node 4, which was running and ready.

**Cause.** The shard's log had kept the move to node 4, and the root log had lost it. Node 4 put its replica in `orphaned/`, so nothing answered their queries.

**Fix.** A node that has orphaned files of a group, and no replica, answers a position query as an empty replica does. It neither votes nor stores entries. The other voters elect a leader, which
returns to the recovered placement.

**Rejected.** Keeping the replica open until the shard has a leader. Orphans could then form a group of their own beside old copies on the nodes that the layout names.

**Cost.** The orphaned replica counts as a lost disk. If most voters of the shard's log are orphaned, it still waits for `--force-members`.

**Test.** `UnopenedGroupTest.restartedVotersDoNotWaitForAQuarantinedReplica`.
