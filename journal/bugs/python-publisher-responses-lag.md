# A Python publisher with many threads timed out on a healthy cluster

**Found by** a tester (a model) as a lead, and then shown on real processes.

**Symptom.** 200 threads each published a value every 10 ms. With a timeout of 3 s, 3 of 8 flushes raised `UnknownOutcomeError`. With 20 s, one took 7.5 s.

**Cause.** The stream's reader waited for the publisher's lock behind all those threads, once for each message, so the responses fell behind.

**Fix.** The reader queues a message if the lock is held, and the timer thread handles all queued ones in its next interval. In the same run,
none of 64 flushes failed, and the longest took 0.9 s.

**Cost.** A response that meets a held lock waits for up to one interval of 10 ms. The threads still publish only about 4,000 values a second together.

**Test.** `test_response_does_not_wait_for_a_publishing_thread` in `conformance/test_python_publisher.py`.
