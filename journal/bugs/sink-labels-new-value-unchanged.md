# The sink labelled a new price `unchanged`

**Found by** an independent tester (a model). After a synchronization, the topic had `88.00 changed` and `110.00 unchanged`.

**Cause.** The label compared a commit with factd's previous version, which the topic had not received.

**Fix.** Every record of a scan is `changed`. So is every notice whose revision is at most that of the scan's end, because the scan leaves a fact with a pending notice to that notice. The state keeps this revision for later terms.
A set of the pending keys would be exact, but would not survive a failover.

**Cost.** Some records with the same value are `changed`.

**Test.** `KafkaSynchronizationTest.recordIsUnchangedOnlyIfTheTopicHasItsValue`.
