# A feed of atomic writes with different key sets timed out

**Found by** an independent tester (a model), on real processes. It is a regression from [the fix of partial atomic writes](bug-clients-4-partial-atomic-write.md), and is open.

**Symptom.** With no fault, 1,347 of 1,500 `putAll` calls at 50 a second timed out. They shared one key, and alternated a second.

**Cause.** Writes whose key sets differ waited for each other, to stay atomic. Each then took its own hold, so the queue grew.

**An attempt that failed.** Commit 7d303f8c merged the waiting writes into one atomic write, which ended the timeouts. An overwritten member was sent
again afterwards, only to get a revision that matches no condition. Its other keys had taken effect in the merged write, so it reported a later revision
than theirs, and `factd verify` found over 13,000 violations in each of two runs. The commit was reverted. The fix that caused the regression stays,
because a write that applies in part is worse than a timeout.

**Next.** The cluster could assign the overwritten members their revision, if a request carried the group as a list of writes.

**Test.** `ChangeOrderTest.waitingWritesWithDifferentKeysShareAHold` is expected to fail.
