# A delete that had timed out removed a fact after a later define

**Found by** an independent tester (a model), on real processes.

**Symptom.** `deleteFact` timed out in an outage, and the same client's define succeeded on a new connection. The old connection then
delivered the delete, and the fact was gone.

**Cause.** Only the client's locks ordered a define after a write, and a timeout releases them. A define has no `WriteId`.

**Fix.** Both SDKs keep the ids of deletes and redefinitions with an unknown outcome. A define of such a fact first sends a write with
that id and a false condition. The retry history gives an id one outcome, so the delayed write has either been applied, or never will be.

**Cost.** Such a define takes one more write for each abandoned one. A client keeps the newest 100,000 entries, and does not cancel older ones.

**Test.** `test_define_cancels_an_abandoned_delete_of_its_fact` in `conformance/test_sdk_faults.py`.
