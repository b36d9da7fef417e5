# A reload of the source deleted an operator's guard

**Found by** an independent tester (a model), on real processes.

**Symptom.** An operator guarded a source's prefix around a load that began with `TRUNCATE`. The guard was gone after that statement, and a quote became VALID on the empty table.

**Cause.** A prefix has one guard record. Each reload overwrote it, and deleted it at its end.

**Fix.** `ReloadGuards` copies another client's guard, with its time to live, into a record of the source, in the write that sets the source's guard. The reload's last write puts it back. Both writes test the guard's version.
A separate record for each guard would need a new rule in the nodes, and so a feature level.

**Cost.** Two reads for each prefix of a reload. As before, the operator's delete is refused while the source's guard exists.

**Test.** `SourceOwnershipTest.guardOfAnotherClientOutlastsATruncateAndAFailedSnapshot`.
