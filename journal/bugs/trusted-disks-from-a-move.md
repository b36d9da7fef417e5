# Trusted disks from before a move left a shard without a leader

**Found by** the simulation's recovery phase, in 3 of 2,450 recoveries.

**Symptom.** Most nodes started with `--trust-disk` on old copies. A shard then waited for a leader for ever, and its status named no remedy.

**Cause.** The recovered layout named the entry that had ended a move. Every replica took it as its lower bound, although no disk had it.
[The opposite case](lost-move.md) is a move that only the shard's log has kept.

**Fix.** A majority of the layout's voters stored that entry. If a majority reports that it lacks the entry, a trusted replica with a log stops waiting for it.
It still waits for any real log that has it. Without the flag, or if the old voters are gone, the status names `--force-members`.

**Rejected.** Ignoring the entry on every trusted disk. Spin finds that a lagging replica and a reopened one then lose committed entries, although no disk is old (`NO_PROOF_OF_LOST_MOVE`).

**Cost.** One field in the reply to a position query.

**Tests.** `RecoveryEpochTest.trustedShardLogsFromBeforeAMoveElectALeader` and `shardLogsFromBeforeAMoveWaitWithoutAFlagAndNameTheRemedy`, and the Spin scenario `TRUST`.
A random seed continues with `--force-members` only if a status names it.
