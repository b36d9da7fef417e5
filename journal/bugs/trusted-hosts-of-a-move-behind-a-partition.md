# Two trusted hosts of a move that could not reach each other both led the shard

**Found by** the developers (models), as the remainder of [an earlier fix](trusted-move-has-two-only-voters.md). Only the simulation has shown it.

**Cause.** With one replica and disks from different steps of a move, both hosts are the only voter on their disks. Each skipped its wait for the other after 2 s.

**Fix.** Only the source skips it. The destination waits for the source's log position, so at most one of them continues without the other.

**Cost.** If the source is gone for good in that step of a move, the shard needs `--force-members` in place of `--trust-disk`. The status says so.

**Test.** `RecoveryEpochTest.trustedHostsOfAMoveThatCannotReachEachOtherContinueOneLog`.
