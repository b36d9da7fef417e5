# One of two concurrent flushes succeeded although a value had failed

**Found by** a developer (a model), who confirmed a model's lead on a real node.

**Symptom.** With the node paused, two threads flushed one publisher. One got the timeout, and the other returned normally, in Java and in Python.

**Cause.** Both waited for the value. The first to finish took the publisher's only record of the failure.

**Fix.** A flush registers itself before it waits. One that finishes gives the recorded failure to every registered flush.

**Rejected.** Reporting a failure to each thread once. A flush that starts after another has reported the failure succeeds, as documented. With a record for each thread,
a pool's thread would throw a failure that an earlier task had handled.

**Cost.** One set entry for each running flush. A flush can report the failure of a value that was published after it began, as before.

**Tests.** `WriteTest.everyConcurrentFlushReportsTheFailure`, and `test_every_concurrent_flush_reports_the_failure` in `conformance/test_python_publisher.py`.
