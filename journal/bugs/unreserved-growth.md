# Admission missed some growth

**Found by** models, by reading (K46, K49), and while checking an older promise of the manual.

| What was missed | Fix | Test |
| --- | --- | --- |
| After a recovery, the entries of closure segments grow by 7 bytes. | `SegmentStore` counts them exactly, and the forecast puts each growth on or off the heap with its record. | `UnreservedGrowthTest.wideFactsReserveTheirGrowthAfterARecovery` |
| The first 4 MiB of a large imported closure | A first part that does not fit is dropped, and requested again when it does. | `WideRunMemoryTest.shardImportsNoFirstPartOfALargeClosure` |
| Each shard kept the keys of every awaited write for 30 s, up to 750 KB. | Above the size of a cache, it forgets the writes that no wait has polled for 1 s. | `ConcurrentWaitsTest.shardForgetsTheKeysOfFinishedWaitsForLargeWrites` |
| The keys of up to 1,024 running waits in each shard | The node that gets a wait [queues it](large-waits-refused.md) above its share of an eighth of the heap (`WaitBudget`). Equal waits count once. | `ConcurrentWaitsTest.waitsAboveTheirShareOfTheHeapAreQueuedAndAllEnd` |
| Growing values could take the 192 bytes that a definition had reserved. | They are reported as reserved, not as expected. `REPAIR` is 1% above the highest level of growth. | `MemoryAdmissionTest.growingValuesLeaveTheReservationsOfFirstCommits` |

**Cost.** Before its first recovery, a node admits about a fifth fewer facts with 100 evidence inputs. `fullFollowerHasRoomForTheIndexOfALeader` therefore runs after a recovery.

**Not fixable by admission (K46).** `admittedFactsWithSmallValuesCommit` and `admittedFactsWithLargeValuesCommit` send the same requests until the define is answered, and the second's values exceed the whole limit.
A rule that refuses the second refuses the first, and with the only safe bound of 1 MiB a fact, it refuses every import before the workers run. Only values on disk would fix it.
