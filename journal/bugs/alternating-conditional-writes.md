# A feed that alternated conditional and unconditional writes timed out

**Found by** a model that read the fix of [N28](n28-write-overtakes-compare-and-set.md), from which it was a regression, and then shown on real processes.

**Symptom.** With no fault, one client alternated puts and compare-and-sets of a held key, 50 writes a second, with a timeout of 5 s. Of 600 writes,
570 failed in Java and 569 in Python. Release 0.4.0 failed none, but did not keep their order.

**Cause.** A write that tested a key waited in the SDK for the earlier writes that changed it, and the reverse. Each then took its own hold.

**Fix.** The SDKs send such a write at once, and name the earlier ones in `previous_sequences`, as for [atomic writes](review-sdk-4-writes-not-coalesced.md).
The root leader holds writes together that change or test one key, and evaluates their conditions in order, so each write keeps its own outcome.
Only a write that used to wait changes: it becomes a *barrier*, which names every unfinished write of its keys back to the previous barrier.

Naming only the last earlier write would be wrong. Unconditional writes do not name each other, and the last one hides the others only if it applies.
A write whose history has expired is not renewed once a barrier follows it, because the barrier may have applied.

**Cost.** A request may name 262,144 writes instead of one for each change. A barrier is sent earlier, so an outage gives it an unknown outcome where it
was refused unsent, and in Java it can [fail with its predecessor](feed-never-recovers.md). It can share a revision with its neighbours, and so be
overwritten. If a named write other than the last of its key fails, a Java barrier waits 2 s. Each write updates one more map, which was not measured.

**Tests.** `test_alternating_conditional_and_unconditional_writes_share_a_hold` in `conformance/test_sdk.py`, `WritePredecessorsTest`, `ChangeOrderTest`, and
the first four tests of `conformance/test_sdk_faults.py`.
