# Closing a Python publisher dropped the values that it accepted meanwhile

**Found by** an independent tester (a model), on real processes.

**Symptom.** `publish` returned normally and `close` raised nothing, but the record kept an older value.

**Cause.** `close` flushed first, and refused new values only afterwards.

**Fix.** It refuses them first.

**Cost.** A `publish` that races with `close` raises an error.

**Tests.** `conformance/test_python_publisher.py`.
