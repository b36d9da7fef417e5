# A memory shortage refused a source's writes because of its heartbeat

**Found by** an independent tester (a model). Above the level for new keys, a source whose heartbeat had expired needed 18 s for each update, and the heartbeat did not return.

**Cause.** The expired heartbeat was a new key, so each write that carried it was refused, also one with deletes.

**Fix.** New records of up to 512 bytes under `factd/source/`, `factd/guard/` and `factd/owner/` are admitted up to the level of small variations. That level still bounds them.

**Test.** `MemoryAdmissionTest.sourceCanCreateItsOwnRecordsInAShortage`.
