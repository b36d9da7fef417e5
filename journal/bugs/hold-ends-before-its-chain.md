# A hold ended before the last fact of its chain had committed

**Found by** a developer (a model), who traced why a test passed only narrowly.

**Symptom.** Under churn, a chain of five facts on three shards went 4.5 s without a commit in 20 of 30 seeds, and 6.1 to 6.6 s in the others. The test allowed 7 s.

**Cause.** A fact with priority asks for a hold at its first miss after 0.9 s. In the traced seed, the fourth fact got priority 19 ms before the fifth, on another shard. Its hold stopped all changes
just before the fifth's 0.9 s had passed, so that one asked for none. The hold ended with the fourth's commit, the released writes superseded the fifth's run, and the whole chain ran again.

**Fix.** A miss in the last 100 ms of that window starts the hold at its end. All of 100 seeds now take 4.5 s.

**Cost.** A fact that has such a miss, and no later one, now holds writes until it commits. Shards whose windows differ by over 100 ms can still need a second hold.

**Test.** `StarvationTest.chainCommitsWhileItsManyRatesChangeInTurn` now allows 5 s. Two of its three seeds exceed that without the fix.
