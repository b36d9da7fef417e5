# Python did not renew a define's base revision, and kept closed consumers' batches

**Found by** a model that compared the two SDKs, and by an independent tester (a model).

**Symptom.** A define failed with `RetryableError` if a sweep of tombstones came between its two calls. A closed consumer kept up to 8 MiB until its client was closed.

**Cause.** Only the Java SDK fetched a new base revision after such a refusal. A client refers to its consumers, which kept their queues.

**Fix.** Python renews the base revision unless an attempt may have applied. A consumer drops its queue when it stops.

**Cost.** None.

**Tests.** `test_define_is_repeated_after_its_base_revision_has_expired` and `test_closed_consumer_keeps_no_queued_batch` in `conformance/`.
