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

A restore could exceed every such term, but only at a higher price. Each split between two recoveries added one clock value, and up to 10 splits lead to a shard, also splits that the backup
does not know of. So the bound is 11 clock values, 2 × 10¹⁶, for every shard.

| Option | Verdict |
| --- | --- |
| Start there when restoring a backup of format 1 or 2 | A later restore of a backup of format 3 from before that restore would lower the tokens of every shard, also in clusters that never had a doubled term. |
| Start there in every restore and epoch | Terms would exceed 2⁵³ in every recovered cluster. The HTTP interface and `--json` print them as numbers, so a reader that parses doubles would see several terms as one, and accept a superseded token. |

**Tests.** `PublicTermTest.termIncreasesAfterTheRestoreOfABackupFromBeforeItWasDoubled` is expected to fail. `PublicTermTest` runs random sequences of elections, splits, recoveries and restores. `StoredBackupTest` restores a backup of 0.4.0 with a doubled term.
`ShardFoundingTest.termAheadOfTheClockOutlivesTheLossOfItsShard` covers the bound.
