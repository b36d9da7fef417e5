# R3: a recovery that lost a split silently lost old definitions

**Found by** the developers, who had documented it. An independent tester (a model) showed it on real processes.

**Symptom.** The only survivor had the parent's log but no replica of the child. The child started with what the parent had not deleted yet,
so half of the definitions were NOT_FOUND, with no problem in `factd status`.

**Cause and fix.** [shard-splits.md](../shard-splits.md#losses-that-were-silent) lists the three faults. The operator gives a child up with
`--accept-loss`, as in [R4](r4-forced-shard-empty.md).

Two related faults were found by reading. A pending child whose nodes were all dropped left the parent's frozen half unavailable, and is now placed on the
survivors. `--trust-disk` beside an empty root replica started epochs only in the shards, so facts stayed VALID. The empty root replica now
raises its term too, but only with its lower bound, because until then it must count as empty.

**Cost.** A new handoff state in format 3. After a recovery, a starting node keeps the files of replicas that moved away.

**Tests.** `RecoveryTest`: `lostSplitWaitsForTheOperatorAndARemovedNodeKeepsItsFiles`, `lostSplitContinuesOnANodeThatIsAddedAgain`,
`emptyChildWaitsForTheOperatorAndImportsWhatItsParentHas` and `trustedShardBesideAnEmptyRootReplicaMakesEveryFactStale`. Also `ShardFoundingTest`.
