# `Last-Event-ID` was accepted by another cluster

**Found by** an independent tester (a model), by reading, beside [the same fault of the sink](sink-misses-replaced-cluster-or-topic.md).

**Cause.** The event id had only subscription ids, which recur in a cluster that is founded again. A reconnecting client then kept its copy of the old cluster's facts.

**Fix.** From feature level 1 on, the id starts with the cluster's uid, and another cluster refuses it. An id without a uid is still accepted.

**Cost.** About 17 bytes in each id.

**Test.** `SubscriptionIdsTest.sameIdOfAnotherClusterIsRefused`.
