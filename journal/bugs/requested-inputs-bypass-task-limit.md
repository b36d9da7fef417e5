# Requested inputs bypassed the task limit

**Found by** an independent tester (a model), with real processes.

**Symptom.** 400 totals read 1,000 quotes each. One put made all quotes stale, and a node with a heap of 256 MiB exited with `OutOfMemoryError` within 6 s, and again after its restart.

**Cause.** A request for an input always gives that input a task, since a refusal could block a chain for ever. But nothing bounded the requests, of which one reader has up to 16,384, and no budget counted them.

**Fix.** Requests and waits count toward the task limit, and the reader requests only as many inputs as fit. Without room, a task that no other needs ends, and a pass finds its fact again.
Any other task requests up to 16 inputs, or one far above the limit, and the rest after those have arrived. A blocked batch read adds inputs to its wait only while there is room.

**Failed attempt.** With the limit patched to 384 tasks, 5 of 1,000 simulated runs stalled. Passes gave their room to evicted facts again and again, and skipped the same other facts, because some function seemed to have a reserve.
Now a function's reserve counts its tasks by their weight, only a skipped function lets a pass skip, and that is checked for each fact. Those five seeds pass. With 192 tasks, of which a shard's reserve is one or two, some runs still stall.

**Result.** In the tester's script the node keeps running, with and without the quotes' worker. With it, all repairs ended within 26 s.

**Cost.** At the limit, a wide fact checks all its inputs again after each partial wait, and such a wait does not count as a sign of starvation.

**Test.** `TaskWindowTest.requestedInputsStayWithinTheWindow`.
