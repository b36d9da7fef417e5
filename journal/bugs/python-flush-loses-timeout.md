# A Python flush lost its timeout after a slow signal handler

**Found by** an independent reviewer (a model). [An earlier fix](python-interrupted-flush.md) had introduced it, so no release has it.

**Symptom.** No node responded, and a signal handler ran for 100 ms during a flush. With a timeout of 1 s, the flush was still blocked after 60 s.

**Cause.** In Python 3.11, `SimpleQueue.get` waits without a limit if its timeout passes during a signal handler. Only responses wake a flush, which polls for expired values.

**Fix.** A flush waits on a [`SignalSafeEvent`](python-interrupted-event-wait.md), whose lock keeps its timeout. Unary calls keep their queue, since their thread always puts an outcome into it.

**Cost.** One lock for each wait.

**Test.** `test_flush_times_out_after_a_signal_handler_has_outlasted_its_poll_interval` in `conformance/test_python_close.py`.
