# N3: a verified backup could not be restored until 2084

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a recovery, a split, another recovery and a commit, `backup create` and `verify` succeeded, and `restore` said that
the clock was behind the backup.

**Cause.** A shard's public term is its Raft term plus an offset. A child's offset was its parent's whole public term, which after a
recovery is a clock value. The next recovery set the Raft term to the clock too. `restore` read their sum as a time, and `verify` did not check.

**Fix.** An epoch or a restore resets the offset, so public terms follow the clock (`SplitState.startEpoch`). A child's offset is the difference
from its own Raft term, which can be a clock value as well. `restore` compares the clock with versions only, and `verify` runs that check too.

A shard of 0.4.0 may already have a doubled term. Resetting its offset would lower its tokens, so it keeps that term as `minTermOffset`, and passes it to
its children. Deriving that value again at each epoch would add another clock value each time.

A second tester (a model) then lost all replicas of such a shard, and with them `minTermOffset`. After `--accept-loss` its tokens were lower. The layout now
keeps a bound on each child's term (`TermFloors`), which a new import exceeds.

**Cost.** The split state and the layout each have one more field in format 3.

**Limit.** A backup cannot know of a term that 0.4.0 doubled after it was taken. Restoring it gives that shard lower tokens once. By reading, the same holds
if the shard has logged no entry in its doubled term, and so has committed none of those tokens.

**Tests.** `PublicTermTest` runs random sequences of elections, splits, recoveries and restores. `StoredBackupTest` restores a backup of 0.4.0 with a doubled term.
`ShardFoundingTest.termAheadOfTheClockOutlivesTheLossOfItsShard` covers the bound.
