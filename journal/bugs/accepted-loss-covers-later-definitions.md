# `--accept-loss` also covered definitions that were acknowledged after it

**Found by** a developer (a model), when `RecoveryTest` killed a node just after such a recovery. The test was then changed to wait.

**Cause.** The permission is in the layout until the root leader has seen the shard serve. The shard acknowledged definitions before that, so a second loss of its files let it start empty again, with no flag and no error.

**Fix.** The shard's leader refuses requests while its node's layout has the permission. The caller retries.

**Cost.** The shard answers one layout change later.

**Test.** `RecoveryEpochTest.acceptedLossCoversNoLaterDefinition`.
