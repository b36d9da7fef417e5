# N4: fencing tokens decreased after a restore

**Found by** an independent tester (a model), on real processes.

**Symptom.** A token's term went from 3598827380401064 to 1799413745292572. A running worker then ignored that shard's leases.

**Cause, fix and cost.** Those of [N3](n3-unrestorable-backup.md): the term was the sum of two clock values, and a restore starts from one.

**Test.** `PublicTermTest`.
