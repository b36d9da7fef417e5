# operator-10: `--force-members` never completed if the survivors started together

**Found by** two independent testers (models), on real processes.

**Symptom.** The forced voter was ready, but its learners stayed at "catching up", so their shards had no leader.

**Cause.** Each survivor raises its term to its own start time. The voter was elected, and queued its epoch behind the replay of its log. A learner's later term
caused another election, whose first entry the learners applied. The epoch's snapshot then had the earlier term, and SOFAJRaft refused it there as stale. A difference
above 100 ms started a second epoch, which hid the fault.

**Fix.** The snapshot has the term of the replica's last entry if that is higher, read after the replica has stopped. Skipping an epoch whose term has ended would
leave the same race between that check and the stop.

**Cost.** None.

**Test.** `RejoinTest.epochThatStartsAfterALaterElectionReachesTheLearner`.
