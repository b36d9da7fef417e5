# R18: a function that blocked heartbeats lost its first lease

**Found by** the project's own review. A Python function that holds the GIL, or any function in a single-threaded worker, lost its lease after 500 ms, long before `lease_ms`.

**Cause.** The leader cannot tell such a function from a paused worker, and took over the leases of both.

**Fix.** Only a worker that declares `has_independent_heartbeats` loses leases early. The Java worker declares it. Any silent worker with an overdue lease still gets no further one.

**Option not taken.** Keeping the old lease valid beside the new one would let an older fencing token commit after a newer grant.

**Cost.** A paused worker without the field, such as a Python worker or a Java worker of 0.4.0, delays its facts by up to `lease_ms` (10 s).

**Test.** `FaultyWorkerTest.functionThatBlocksHeartbeatsCommitsUnderItsFirstLease`.
