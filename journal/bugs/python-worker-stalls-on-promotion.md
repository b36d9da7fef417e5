# A waiting lookup stalled a Python worker

**Found by** an independent tester (a model). Repairs of 1.6 s took 208 s.

**Cause.** A promotion removes its task from a queue, which fails for a running task. CPython 3.11 formats that error with `repr(task)`, and the generated `repr` included every lease of the connection with its inputs, under the dispatcher's lock.

**Fix.** The two dataclasses have no generated `repr`. There is no cost.

**Test.** `test_promotion_of_a_running_task_formats_no_lease`.
