# Interrupted Python calls left threads behind

**Found by** a developer (a model), who confirmed a model's lead on a real node.

**Symptom.** After 10,000 calls that `KeyboardInterrupt` had ended, the process had over 2,000 idle `factd-call` threads.

**Cause.** An interrupted call keeps its thread until it notices the cancellation, so the next call starts another, and no such thread ever ended.
An interrupt between taking an idle thread and giving it the job also lost that thread.

**Fix.** A thread ends when its handle is collected, and a process keeps one idle handle. The same run now leaves two threads.

**Cost.** Calls that follow an interrupt start a thread more often. An interrupt inside `Thread.start` can still leave an entry in `threading.enumerate()`: that run left about 70, of which few or none had a thread.

**Tests.** `test_interrupt_at_any_point_of_a_call_leaks_no_thread` and `test_threads_of_interrupted_calls_end_with_those_calls` in `conformance/test_python_close.py`.
