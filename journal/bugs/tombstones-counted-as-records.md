# Deleted evidence was counted as records

**Found by** a developer (a model), from a lead, on real processes.

**Symptom.** After three puts and one delete, `factd status` and `factd backup create` printed "3 evidence records". The metric `factd_evidence_records` has the same source. The count of facts was right.

**Cause.** The count was the size of the evidence table, which keeps a tombstone until the next sweep.

**Fix.** The table counts its tombstones by kind, and subtracts those of evidence.

**Cost.** None.

**Test.** `TombstoneTest.statusCountsNoTombstoneAsEvidence`.
