# A recovery did not end if its survivor was being removed

**Found by** an independent tester (a model), on real processes.

**Symptom.** `factd node replace 2 3` was running when all nodes but 2 were lost. After `--force-members 2`, `factd node wait` and `factd node add` did not return.

**Cause.** The survivor stayed marked as leaving, although too few nodes remained to take its replicas.

**Fix.** A recovery cancels the unfinished removals if fewer nodes than replicas would remain. `factd node remove` refuses in the same state.

**Cost.** The operator must repeat the removal once the cluster has grown again.

**Test.** `MembershipChangesTest.recoveryCancelsARemovalOnlyIfTooFewNodesWouldRemain`.
