# operator-10: `--force-members` never completed if the survivors started together

**Found by** two independent testers (models), on real processes.

**Symptom.** The forced voter was ready, but its learners stayed at "catching up", so their shards had no leader.

**Cause.** Each survivor raises its term to its own start time. The voter was elected, and queued its epoch behind the replay of its log. A learner's later term
caused another election, whose first entry the learners applied. The epoch's snapshot then had the earlier term, and SOFAJRaft refused it there as stale. A difference
above 100 ms started a second epoch, which hid the fault.

**Fix.** A replica skips an epoch whose term has ended, and the next leader starts one. The first fix gave the snapshot the later term instead, which caused
[another fault](two-epochs.md).

**Cost.** None.

**Test.** `RejoinTest.epochThatStartsAfterALaterElectionReachesTheLearner`.
