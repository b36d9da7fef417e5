# A Python flush replaced a signal handler's exception

**Found by** an independent tester (a model), on real processes.

**Symptom.** For 47 of 9,775 signals at the start of `flush`, the caller got `RuntimeError: cannot release un-acquired lock` instead of `SystemExit`.

**Cause.** `Condition.wait` releases its lock before the `try` that takes it back. After an exception in between, the enclosing `with` released it again.

**Fix.** A flush waits without the lock, on a `SimpleQueue` of its own, as unary calls do. A [later fix](python-flush-loses-timeout.md) replaced that queue.

**Cost.** One queue for each flush.

**Test.** `test_interrupt_at_any_point_of_a_flush_reaches_the_caller` in `conformance/test_python_close.py`.
