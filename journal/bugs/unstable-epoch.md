# A node served the root group's epoch before a majority had it

**Found by** the simulation, with seed 90,010,514 on commit bc1372c7. An independent tester (a model) then showed both wrong answers on four real processes.

**Symptom.** After `--trust-disk`, a node answered VALID with a version below that of a delivered notice.

**Cause.** An ordinary revision enters the evidence table only when a majority of the root voters has received it. An epoch enters its leader's table at once,
with all committed entries before it, and reaches the others later as a snapshot. That node's barriers passed, so its shards committed at the epoch's revision.
The other voters had never stopped, or had caught up after a first epoch. They formed a majority at the old revision, where the old commit was still current.
In the same way, the leader could acknowledge a write that the others' barriers missed.

**A wrong guess.** I suspected that a second epoch started below the first one. It started above it. The first epoch only let the voters answer barriers,
which one flagged non-voter beside a running cluster does too.

**Fix.** An epoch starts only after a majority has stored an entry of its term. A voter with such a term now counts toward no barrier until it has the epoch,
so no barrier can miss one. That needs the log's majority to intersect the layout's, which the replacement of a voter beside a demoted one does not ensure.
So a node that has an epoch also counts only the replies that have it, and acknowledges no write until a later revision is stable. No node takes another's epoch as proof that its own entries are stable.
That rule first covered only a peer's stable revision. An independent tester (a model) saw by reading that a peer's received revision still counted toward the majority for an entry that its epoch may have lost.

**Rejected.** The leader's rules alone leave a follower that has freed its values to load the snapshot, and a read that follows a barrier from just before the epoch.
An epoch that waits in the feed like an entry would need a new snapshot format.

**Cost.** Running nodes refuse lookups from the moment that a majority has the flag's term until a majority has loaded the epoch's snapshot.
Every fact is STALE right after that in any case. A write that was pending at the epoch passes through the log once more.

**Tests.** `UnstableEpochTest` forces both wrong answers. `VoterRepliesTest` and `EvidenceFeedTest.epochOfAnotherNodeMakesNoEntryStable` cover the other rules.
