# With both layout files damaged, the advised remedy recomputed every fact

**Found by** a developer (a model), who followed an unconfirmed lead and reproduced it on real processes.

**Symptom.** After a restart of all nodes, the one whose two files were damaged reported that its directory was new, and advised `--trust-disk`. The manual says that this starts no epoch,
but the directory had data, so it did. No write was lost. A single node, and three nodes whose files were all damaged, started by themselves.

**Cause.** A node without a layout counts as new, and only a member that has not restarted may admit it.

**Fix.** The log, `factd status` and the manual name a remedy without an epoch: the file is the same on all nodes, so another member's copy serves. The wait itself stays.
Accepting the layout of a restarted node would let nodes that a recovery has dropped count this one for their quorum.
A refusal to start would be worse: beside a running member, the node recovers by itself.

**Cost.** None.

**Test.** `DamagedLayoutTest.layoutOfAnotherMemberReplacesBothFiles`. `DemotionTest.allVotersRestartAfterOneHasLostItsLayout` is expected to fail.
