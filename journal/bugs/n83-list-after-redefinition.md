# N83: a listing lacked an acknowledged redefinition

**Found by** two independent testers (models).

**Symptom.** A listing just after a redefinition lacked the fact, or showed its old function.

**Cause.** The root log acknowledges a redefinition before the shard has applied it. A scan waited for that, and a listing did not.

**Fix.** Both go through `FactInspector.runAfterDefinitionChanges`.

**Cost.** A page waits for the shard's pending log entries.

**Test.** `ListingCompletenessTest.listingReflectsAnAcknowledgedRedefinition`.
