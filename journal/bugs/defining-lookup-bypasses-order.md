# T68: a hedged `lookupOrDefine` undid the same client's delete

**Found by** an independent tester (a model), on real processes with paused nodes.

**Symptom.** 7 of 1,481 facts were VALID after their acknowledged `deleteFact`.

**Cause.** Both SDKs sent the call as a read: without the key's lock, and without a base revision. A paused node defined the fact when it resumed.

**Fix.** `LookupRequest` has a `base_revision`, and both SDKs send the call as they send a define. Its wait is a second, plain lookup, because a lock held
during the wait would block the redefinition that ends it. The client's last known revision cannot be the base: another client may have deleted the fact since.

**Cost.** One more round trip, or two with a wait. The call is hedged after 1 s in place of 50 ms, and can have an unknown outcome. A node of 0.6.0 ignores the field.

**Tests.** `DefineOnReadTest.delayedLookupDoesNotUndoALaterDelete`, and `test_lookup_with_a_definition_is_ordered_like_a_define` in `conformance/test_sdk_faults.py`.
