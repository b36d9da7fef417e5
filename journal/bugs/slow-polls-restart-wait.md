# Slow polls keep restarting a wait for evicted facts

**Found by** reading the code (a model). A scenario test confirmed it. **It is open.**

**Symptom.** Evicted facts needed a blocked input, and writes went on. An unrelated wait ended if it polled every 500 ms. With 1.5 s between polls, it had not ended after 70 s.

**Cause.** Such a fact must have been blocked since the wait began. A leader takes a pause of 1 s between polls for the start of another wait, and then requires another retry.

**Not fixed.** The SDKs wait in many short calls, so only a new field of the public protocol could identify a wait. A longer pause would let a later wait reuse an earlier one's start, and end too early.

**Test.** `StatusRowWaitTest.slowPollsLetAnUnrelatedWaitEndWhileWritesGoOn` is expected to fail.
