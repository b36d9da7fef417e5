# T32: an expiry overtook a held renewal, or never followed a held condition

**Found by** independent testers (models), on real processes.

**Symptom.** A record that its feed kept renewing was absent for a revision, and its readers could commit a default. Conversely, a lock that held writes
only tested in a condition never expired.

**Cause.** A due record published its held writes *in place of* its expiry, for one tick. Those writes then waited in the leader's queue, which the next
tick's expiry bypassed, as did that of another record of the same write. If every tick found a held write, no expiry was logged.

**Fix.** The expiry always follows, in the queue of writes. It names the put that it ends, so a renewal ahead of it voids it. Skipping each key that has a
queued write was rejected: it needs a set of all queued keys, and keeps the second symptom.

**Cost.** An expiry waits for the queued writes, and the log may have expiries without effect. No format changes.

**Tests.** `ExpiryTest.heldBatchRenewsAllItsRecordsBeforeTheirExpiries`, `RecordExpirerTest.expiryFollowsARenewalThatWaitsForTheEntriesInFlight` and
`heldWritesThatOnlyTestARecordDoNotDelayItsExpiry`.
