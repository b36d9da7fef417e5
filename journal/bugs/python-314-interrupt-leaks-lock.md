# On Python 3.14, an interrupt of `publish` left a lock held

**Found by** an independent tester (a model), on real processes.

**Symptom.** After one SIGINT in a loop of `publish`, 10 of 160 processes on 3.14.8 did not exit, and 7 last values were not stored. None of 80 hung on 3.11.

**Cause.** That interpreter can run a signal handler after `with` has acquired a lock, and before the block is protected.

**Fix.** When an exception leaves `publish`, `flush` or `close`, the thread releases the client's locks that it still holds. Other calls take those locks on another thread.

**What remains.** Two locks have no owner and are not covered: that of a stream set in `close`, and one in the standard library's `Thread.start`.
A tester (a model) got a hang after 80 to 920 interrupts. Both have tests that are expected to fail.

**Cost.** None without an exception.

**Test.** `test_interrupt_before_a_with_block_leaves_no_lock_held` in `conformance/test_python_close.py`, which imitates that interpreter.
