# R10: a define whose `base_revision` is 0 was not ordered against deletes

**Found by** a review (a model), from reading. It was not reproduced on real processes.

**Symptom.** An SDK reads a revision before a define, so that no retry brings back a fact that was deleted since. 0 means "a single attempt", and turns that check off.

**Cause.** A read can pass a barrier while the cluster is being founded, before the root group's first entry, and reported revision 0.

**Fix.** A node refuses that read with UNAVAILABLE, which every SDK retries. A caller that sends 0 itself still asks for a single attempt.

**Cost.** A read during the founding waits for the first entry.

**Test.** `EvidenceReaderTest`.
