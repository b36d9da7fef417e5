# A Python worker ignored a signal that another thread had received

**Found by** an independent tester (a model), on real processes.

**Symptom.** The example worker got SIGTERM while it was paused. In 20 of 20 tries it was still running 20 s after SIGCONT.

**Cause.** The kernel may deliver a signal to any thread. CPython then only sets a flag for the main thread, which `wait_for_termination` had blocked without a timeout.

**Fix.** `SignalSafeEvent.wait` blocks for at most 0.1 s at a time.

**Cost.** A waiting thread wakes ten times a second.

**Test.** `test_wait_handles_a_signal_that_another_thread_has_received` in `conformance/test_python_services.py`.
