# A consumer with a blocked handler queued notices without a limit

**Found by** an independent tester (a model), on real processes.

**Symptom.** An HTTP subscriber that had stopped reading exhausted the heap of its node, while a second consumer kept reconnecting.

**Cause.** The consumers relied on each shard's window of 4 MiB, which starts again whenever the shard returns to a stream.

**Fix.** Both SDKs stop reading their streams while 8 MiB are queued, so flow control pauses the node.

**Cost.** A consumer learns of a deleted subscription only when its handler catches up.

**Tests.** `test_blocked_handler_pauses_its_stream` in `conformance/test_sdk_faults.py`.
