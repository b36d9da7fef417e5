# A replica waited for a leader after `--trust-disk`, and named no remedy

**Found by** the simulation, with seed 90,010,299.

**Symptom.** A shard stayed unavailable, and its only status was "waiting for a leader among nodes [1, 4]".

**Cause.** Node 4 ran on a copy from the middle of a move, and node 1 no longer had a replica, so the group had no majority.
The status named `--force-members` only if the log was older than the layout.

**Fix.** It also names that flag, and the silent voters, if the replies to a trusted disk form no majority.

**Cost.** None.

**Test.** `DemotionTest.trustedDiskWithoutAMajorityNamesTheRemedy`.
