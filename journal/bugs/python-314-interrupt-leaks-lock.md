# On Python 3.14, an interrupt of `publish` left a lock held

**Found by** an independent tester (a model), on real processes.

**Symptom.** After one SIGINT in a loop of `publish`, 10 of 160 processes on 3.14.8 did not exit, and 7 last values were not stored. None of 80 hung on 3.11.

**Cause.** That interpreter can run a signal handler after `with` has acquired a lock, and before the block is protected.

**Fix.** When an exception leaves `publish`, `flush` or `close`, the thread releases the client's locks that it still holds. Other calls take those locks on another thread.

**Two locks without an owner.** Those of a stream set and of `Thread.start` still hung a process after 80 to 920 interrupts. The main thread now takes neither: a call thread starts other threads and
closes the streams, and is itself started through `_thread.start_new_thread`, which takes no lock.

**Cost.** One hand-off for each thread that the main thread starts.

**Test.** `test_interrupt_before_a_with_block_leaves_no_lock_held` in `conformance/test_python_close.py`, which imitates that interpreter.
