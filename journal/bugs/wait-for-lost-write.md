# A wait succeeded for a write that a recovery had lost

**Found by** an independent tester (a model) with real processes, and at the same time by a developer (a model) who read the code.

**Symptom.** `factd put rate 1.20 --wait` outlasted a `--force-members` or a restore that lost the write. It printed "all dependents are repaired" and exited with 0, while the quote was VALID with the old rate.

**Cause.** A commit counts as a repair if its revision has reached the write's. Every revision after an epoch exceeds the lost ones.

**Fix.** A node refuses a wait for a revision below its last epoch or restore. It checks again, after a barrier, before it answers "done", because a shard's leader may learn of an epoch first.

**Cost.** One more barrier for each finished wait. A wait also fails for an earlier write that has survived: the root group keeps no list of the revisions that each recovery skipped.

**Tests.** `RecoveryEpochTest.waitForALostWriteFails`, and `RestoreTest` for a restore.
