# Small append requests got lookups refused on long links

**Found by** an independent tester (a model), in an attack on [the fix](catch-up-exhausts-full-heap.md) that caused it.

**Symptom.** With heaps of 1,500 MiB, a round trip of 600 ms, and storms of 3,135 facts of 20 KB, 54 of 312 keys were refused with "has no reachable leader", and five defines had an unknown outcome.

**Cause.** Below 2 GiB of heap, a request ends at 96 KiB, but a follower still got only nine at a time. A full log of 23 MiB took over 20 round trips to commit, and a lookup waits for its fact's pending write.

**Failed attempt.** Limiting the log to 3 MiB did not help.

**Fix.** On such a heap, full requests do not count toward the nine. [Their bytes are limited](catch-up-of-large-values-exhausts-heap.md) instead, to 9 to 16 MiB for each follower, as on a large heap.

| Build, one run each | Refused keys |
| --- | --- |
| Before the small requests | 4 of 816, on overloaded cores |
| The fix, with a limit of 9 MiB | 4 of 776, and 12 of 792, on overloaded cores |
| The fix, which gives this heap 16 MiB | 0 of 876 |
| Heaps of 2 GiB | 0 of 804 |

**Test.** `LaggingMemberTest.smallHeapSendsNineMibOfUncommittedEntriesInOneRoundTrip`.

**Cost.** The node reads four more private fields of SOFAJRaft. A leader again has copies of its uncommitted entries for each follower.
