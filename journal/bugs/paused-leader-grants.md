# A leader that was paused after its check granted leases in a minority

**Found by** an independent reviewer (a model), by reading, and reproduced in the simulation. The commits of such leases were refused.

**Cause.** A leadership check allowed grants for 20 ms from the time at which the shard loop processed it, however long ago it had passed.

**Fix.** A check that took over 200 ms is repeated. It counts if the next one is as slow, since a slow network must still get leases.

**What remains is inherent.** A process can be paused between any check and the message that follows it, and only the fenced commit covers that. On a network whose checks always take over 200 ms, the leader cannot tell a pause either.

**Cost.** One more round trip before the first grant after a slow check.

**Test.** `PausedLeaderTest`.
