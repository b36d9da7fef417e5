# A queued published value overwrote the same Python client's later put

**Found by** an independent tester (a model), on real processes.

**Symptom.** Under heavy load, a key ended with a published value although a later put had been acknowledged.

**Cause.** The value got its sequence at `publish`, but its base revision when it was sent. The put had left the retry history by then.

**Fix.** The base revision dates from `publish`, and is not renewed once the client has a later write of the key.

**Cost.** `flush` reports such a value as failed, although the put has replaced it.

**Tests.** `test_expired_value_is_not_renewed_over_a_later_write` in `conformance/test_sdk_faults.py`.
