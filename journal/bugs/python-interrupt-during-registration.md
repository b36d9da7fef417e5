# A signal during a Python write blocked the later writes of its keys

**Found by** an independent tester (a model), on real processes.

**Symptom.** After 6 of 632 interrupts of `put_all`, every later put of one of its keys timed out. In 10 of 228 processes, a handler that closed the client
waited for the whole timeout, and the last published values were not stored.

**Cause.** The main thread registered a write before it passed the call to another thread. Later writes name a registered write, and the cluster defers them until
it arrives. An exception in between left it registered for ever, and a handler that flushed waited for a write that only the interrupted frame could send.

**Fix.** A write, a define and a subscription change now run wholly on the call thread, from their registration to their release. `publish` must not wait for
another thread. If it is interrupted after the registration, it still queues its value.

**Cost.** An interrupted `publish` may have published its value. A write needs no more thread switches than before.

**Tests.** `test_interrupt_at_any_call_of_a_change_leaves_no_lock_held` and `test_registered_write_is_sent_while_a_signal_handler_runs` in `conformance/test_python_close.py`.
