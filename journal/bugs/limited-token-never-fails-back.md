# A Python client with a limited token never returned to its first node

**Found by** an independent tester (a model).

**Cause.** Its health probe read the key `factd.probe`, which a token with a prefix may not read. The Java SDK took that refusal for an answer, and so measured no barrier.

**Fix.** Both SDKs probe with a read without keys. There is no cost.

**Test.** `test_client_returns_to_its_first_node`, with a token prefix.
