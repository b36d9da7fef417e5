# An unused grant blocked the next takeover

**Found by** a review (a model), and shown by an independent tester (a model) on real processes.

**Symptom.** The failed voter returned for a moment between a grant and the takeover, and granted a pre-vote. The shard then stayed down beside two healthy replicas.

**Cause.** The survivor's election used the term of its grant, and a pending grant was never replaced.

**Fix.** A later offer of the same survivor raises the term of the grant. The survivor and the partner stay. A survivor does not use a grant while the partner is down.

**Why it is safe.** The root group cannot know whether the earlier grant was used, so the new record must cover both. It does:

- A restarted replica waits for the same partner, and adopts a term that is at least that of either grant.
- The grant ends only with a commit in the new term or a later one, whose log has every earlier commit.
- The survivor checks its own log before each takeover, so one that has used the first grant cannot use the second: its other voter is the partner.

| Variant | Spin |
| --- | --- |
| The same partner; 5 entries, 3 grants | Pass, 5,639,077 states |
| Another partner; 4 entries, 1 restart, 2 grants | A violation: the survivor restarts on an old disk, and nobody asks the first partner. |

**Cost.** None. The record has the same fields, so 0.6.0 follows it. A grant whose survivor or partner fails still waits for that node, or for the failed voter.

**Tests.** `BlockedTakeoverTest.survivorTakesOverAfterAnElectionHasUsedTheTermOfItsGrant`. `ReplicaScheduleTest` raises grants at random.
