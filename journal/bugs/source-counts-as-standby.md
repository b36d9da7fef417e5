# PostgreSQL counted the source as a synchronous standby

**Found by** an independent tester (a model), on real processes.

**Symptom.** With `synchronous_standby_names = 'ANY 1 (*)'`, which the source's error recommended, PostgreSQL acknowledged commits that no standby had.

**Cause.** `*` matches every replication connection. The check had only considered that commits might wait for the source, which a quorum avoids.

**Fix.** The source refuses `*` and its own name, in any form and letter case. Withholding its confirmations is no option: the slot advances only through them, and the driver always reports the received position.

**Cost.** Such a server must name its standbys. A running source exits at its next probe, 50 ms after the setting has changed.

**Test.** `SourceRecoveryTest.serverThatCouldTakeTheSourceForItsSynchronousStandbyIsRefused`.
