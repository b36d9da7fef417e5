# Readers stayed STALE after the delete of an input that they define on read

**Found by** an independent tester (a model).

**Symptom.** After the delete of FAILED inputs, most readers stayed `INPUT_UNDEFINED` if their worker released queued leases. All did if the prefix was enabled only afterwards.

**Cause.** A reader gets one extra run to define a missing input. That was recorded when the task was queued, so a released lease used it up. Nothing woke a parked fact when a prefix was enabled.

**Fix.** The extra run is recorded when a run ends with a parked read. A newly enabled prefix queues the facts that wait for an undefined input.

**Cost.** Enabling a prefix costs one pass over the status rows, and one run of each fact whose undefined input has an enabled prefix.

**Tests.** `DefineOnReadTest.readerOfADeletedInputRunsAgainAfterItsLeaseIsReleased` and `enablingThePrefixQueuesTheReadersOfAnUndefinedInput`.
