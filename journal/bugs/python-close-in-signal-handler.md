# `close()` in a signal handler could hang the Python client

**Found by** an independent tester (a model), in 1 of 10 runs. After the first fix, another found it in 12 of 40 processes that published a feed.

**Symptom.** The process never ended, and its published values were never sent.

**Cause.** The handler ran while its own thread held a lock of the client. Closing needed that lock, or waited for a thread that did.

**An attempt that failed.** The lock of the connections became reentrant. That left the other locks, and does not help a thread that closing waits for.

**Fix.** If the calling thread holds one of the client's locks, closing runs on a new thread, which is no daemon. The handler returns or raises
`SystemExit`, the lock is released, and the interpreter's exit waits for the flush. A flush or write that would need such a lock raises `PermanentError`.
That alone still hung 7 of 40 processes: `Condition.__enter__` is Python code, so `SystemExit` can leave its lock held. The code now enters the locks directly.

**Cost.** In that case `close()` returns before the flush, whose failure is printed and not raised. `os._exit` directly after it loses the unsent values.

**Tests.** `conformance/test_python_close.py`.
