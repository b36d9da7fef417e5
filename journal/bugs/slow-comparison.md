# After a hung run, a fact with a large batch of inputs stayed FAILED

**Found by** an independent tester (a model), on real processes. It was a gap in [the comparison with a hung run](hung-key-refused.md).

**Symptom.** A function read 8,000 records in one call, and hung for a bad one. After the correction, each retry timed out.

**Cause.** The comparison read the inputs one at a time, and those round trips counted toward the function's timeout.

**Fix.** Both workers repeat the hung run's reads in its batches.

**Cost.** A run records where each of its reads began; that was not measured.

**Tests.** `WorkerTest.comparisonWithAHungRunReadsItsBatchInOneRequest`, and its counterpart in `conformance/test_python_hung_runs.py`.
