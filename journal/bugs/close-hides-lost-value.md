# `close` succeeded for a lost value after another thread's flush

**Found by** an independent tester (a model), who checked [the flush at close](close-drops-published-values.md).

**Cause.** In both SDKs, `close` did not ask for the failures that concern its own thread's values, as `flush` does.

**Fix.** It does now. There is no cost.

**Tests.** `WriteTest.closeReportsAFailureThatAnotherThreadsFlushHasThrown`, `test_close_raises_a_failure_that_another_threads_flush_has_raised`.
