# Trusted disks from a move can leave a shard without a leader (open)

**Found by** the simulation's recovery phase, in 3 of 2,450 recoveries.

**How it shows.** Most nodes start with `--trust-disk` on old copies that were taken while a replica moved. The shard then waits for a leader for ever.
`--force-members` with all nodes ends the wait.

**Cause.** The recovered layout names the entry that ended the move, and the replicas wait for it, although no disk has it. Or the layout has lost
the move, and the newest log waits for a voter that has put its files aside.

**Test.** `RecoveryEpochTest.trustedShardLogsFromBeforeAMoveElectALeader`, an expected failure. Random seeds continue with `--force-members` after 15 s.
