# Renewals of an expiring record ended every hold

**Found by** an independent tester (a model), on real processes.

**Symptom.** A quote with a repair of 0.5 s had no commit in 70 s. Either it read a heartbeat that was renewed by compare-and-set, or the writes of its rate had a
condition on a heartbeat that was renewed five times a second.

**Cause.** A put with a time to live and the stored value had a hold of 0. A conditional one makes a new version all the same, and any one gave its hold to the group that it joined.

**Fix.** Only a renewal that keeps the version, and joins no held write, is published at once. Letting it pass the held writes was rejected: it changes the written
revision that their conditions may name, and one client's writes would leave their order.

**Cost.** Such renewals are acknowledged after the hold. The record's deadline still ends that hold.

**Tests.** `WriteCoalescerTest.renewalThatMakesANewVersionIsHeld` and `renewalDoesNotPublishTheHeldWritesThatTestItsRecord`.
