# A node without a current copy refused a frozen fact during a split

**Found by** `SplitTest`, when other changes altered its schedule.

**Symptom.** While a split was stalled, a lookup of a current, frozen fact was refused on a node whose replica had not applied the commit yet.

**Cause.** Replicas answered from their frozen copies, but the leader dropped every moved key of a forwarded lookup. Nodes without a replica were affected too.

**Fix.** The leader answers VALID from a frozen copy that is current, as any replica does.

**Cost.** None.

**Test.** `SplitTest.frozenFactIsValidOnANodeThatLacksItsCommit`.
