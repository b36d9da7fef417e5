# N24: a replacement by an existing member skipped the check of the replica count

**Found by.** an independent tester (a model), on real processes.

**Symptom.** `factd node replace 2 1=...` on three nodes marked node 2 as leaving, which cannot be undone.

**Cause.** The check ran only for requests without `add`.

**Fix.** It runs whenever the number of remaining nodes falls.

**Cost.** None.

**Test.** `MembershipChangesTest.refusesToReplaceANeededNodeWithAMember`.
