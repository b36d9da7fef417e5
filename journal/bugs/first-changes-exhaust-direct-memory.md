# Overwrites with values of equal length stopped nodes

**Found by** an independent tester (a model), with plain writes and with a source's snapshot of an unchanged table.

**Symptom.** Nodes at 65% of their direct memory exited while each record was overwritten once, and some again in their replay.

**Causes.**

- A record's first change adds 15 bytes of `ChangeTimes`, which can move it to the next size class. In a random order, no page of the old class becomes empty until nearly all records have left, so the table needed its memory twice. The compaction ran at a fixed rate, and not in a replay.
- Admission measured only the value, and nothing reserved the growth.

**Fix.**

- The puts themselves reclaim free cells, in every table. Once those exceed 1/64 of it, the sparsest pages of each class drain into the others. One scan of the slots finds their records, and is paced to end before the next 1/64 is stored. It allocates nothing, and needs no garbage collection.
- A sample of the evidence forecasts the growth, which new data must leave free. A put whose header needs a larger cell is admitted up to 98%.

**What failed.** A level of 96% that counted the reserve for a storm refused the write that would have ended mass failures on a full node.

**Rejected by reasoning.** Room for the times in every first version: a full cluster of 0.6.0 might not start, and values that grow by one byte move in the same way.

**Cost.** While records change their class, each put visits about 64 slots and moves about one other record. A node holds fewer small records that have never changed.

**Tests.** `RecordTableTest.recordsThatChangeTheirSizeClassInRandomOrderNeedLittleFurtherMemory`, and in `MemoryAdmissionTest`, `everyAdmittedSmallRecordCanChange` and `firstChangeOfARecordIsRefusedOnlyIfItsLargerCellDoesNotFit`.
