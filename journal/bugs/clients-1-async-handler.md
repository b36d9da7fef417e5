# An `async def` handler's batches were acknowledged without running

**Found by** an independent tester (a model), on real processes.

**Symptom.** The handler never ran, and a later consumer got 0 of 200 notices.

**Cause.** The Python consumer ignored the handler's result, which was a coroutine.

**Fix.** `consume` raises `TypeError` for such a function. A handler that returns a coroutine or a generator stops the consumer before the
acknowledgement.

**Cost.** A program that passed such a handler now fails, and must pass a blocking one.

**Tests.** `conformance/test_python_consumer.py`.
