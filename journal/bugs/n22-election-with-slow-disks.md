# N22: with slow disks an election never ended

**Found by.** an independent tester (a model), on real processes.

**Symptom.** With syncs of 700 ms or 1 s on all nodes, one pause of the leader stopped the cluster, while the term kept rising.

**Cause.** A vote needs three syncs in series. The candidate gave up after 1 to 1.5 s, and so did its call.

**Fix.** From the third election without a leader, `ElectionTrigger` doubles all its timeouts and those of the library, up to 32 s. A request for a vote has
[no fixed timeout](n20-large-entry-on-slow-link.md). With syncs of 1 s, one run served again after 14.8 s.

A candidate that a higher term deposes waits for the doubled timeout too. With the plain timeout, two candidates deposed each other without end,
and the test failed 9 of 40 runs. It now passes 40 of 40.

**Rejected.** Scaling with the node's own sync time: a candidate does not know that of its voters.

**Cost.** A failover that splits its votes three times in a row takes a second longer.

**Test.** `SlowPeerTest.electionEndsAlthoughEachVoteTakesLongerThanTheElectionTimeout`.

## Each winner stepped down

A second tester (a model) found that with syncs of 5 s a shard had no leader after 180 s.

**Cause.** The guess was the leader's fixed timeout for its quorum check. The library's log showed why that check failed. A voter's timer expired during its own two syncs, so it asked for a pre-vote
just after its vote. SOFAJRaft answers a pre-vote only after the log's sync, so the new leader's group thread waited 5 s for its first entry, and handled no response to a heartbeat.

**Fix.** `RaftNode.handlePreVoteRequest` decides from memory. A pre-vote promises nothing, so it needs no durable position.

With that alone, one group of five still had no leader after 180 s. The voter's pre-vote had overtaken its vote, so the candidate granted it, and the voter deposed the winner, which had also reset its backoff.
After a vote, only `ElectionTrigger` now starts an election in that term. Its ticks do not advance during a sync.

That exposed a third fault: a lone candidate repeated its election every 15 s for ever. Its timer expired during its own sync, so no tick found it as a candidate, and its backoff never grew.
Every new term without a leader now counts as an election.

**Cost.** The doubling may start one election earlier, because the lost leader's term may count too. With syncs of 5 s an election still takes up to about two minutes, because each attempt takes 5 to 15 s until the timeout has doubled past three syncs.

**Tests.** `SlowPeerTest.newLeaderAnswersAPreVoteWhileItsFirstEntryIsUnsynced`, `timerThatExpiresDuringTheSyncOfAVoteStartsNoElection` and
`electionEndsAlthoughTheCandidatesSyncTakesLongerThanTheElectionTimeout`.
