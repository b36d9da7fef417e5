# A Python signal handler deadlocked when it closed a consumer that was closing

**Found by** an independent tester (a model), on real processes.

**Symptom.** SIGTERM arrived while the main thread was leaving `with Client()`, and the handler closed the client too. Without a timeout, 8 of 120 processes hung.

**Cause.** `Thread.join` acquires the ended thread's lock, and then releases it. A handler that ran in between waited for that lock. `Worker.close` had the same mistake.
The test then showed two more such locks: those of the stream set and of the dispatcher.

**Fix.** Both wait for a `SignalSafeEvent` that the thread sets as its last step. The stream set makes no call while it holds its lock, and the worker starts draining outside the main thread.

**Cost.** The thread may outlive `close` by a moment.

**Test.** `test_signal_handler_may_close_at_any_point_of_a_close` in `conformance/test_python_services.py`.
