# K30: closing a Java client dropped published values, and a flush could miss a failure

**Found by** a review of the manual (a model), which documented both.

**Symptom.** `close()` returned although published values were never sent. In both SDKs, a thread's `flush` succeeded for a lost value after another
thread's flush had thrown.

**Cause.** The Java client did not know its publishers. A publisher had one failure, which the first flush took.

**Fix.** `close()` flushes the publishers, and throws their failure after it has closed the client. A flush also throws if any value has failed since its
thread's first value after its last flush. Tracking the thread of each value was rejected, because a replaced value has several.

**Cost.** `close()` can block for the client's timeout, and can throw. A flush can throw for another thread's value, as before. Python's `os._exit` runs no
code, so it still drops values.

**Tests.** The two `test_closing_a_client_…` cases and `test_flush_throws_for_a_failed_value_after_the_flush_of_another_thread` in `conformance/test_sdk_faults.py`.
