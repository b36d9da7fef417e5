# An expiry overtook a renewal in the backlog, or in a held staged write

**Found by** a reviewer (a model), by reading. Unit tests confirmed both cases; real processes did not run.

**Symptom.** A record was deleted although the root leader had received its renewal before the deadline. Its dependents became STALE, and could commit with the record absent.

**Cause.** An expiry waited until as many bytes had left the backlog as it had. The backlog serves clients by round robin, so later writes of other clients counted.
And an expiry ended the holds of its key, but the coalescer knows only a staged write's own keys.

**Fix.** An expiry waits for the queued writes that name its key (`QueuedKeys`), and for queued staged writes. It ends the holds of all staged writes.
Other expiries no longer wait for the backlog. That wait [ends after 1 s](expiry-waits-for-abandoned-writes.md).

| Rejected option | Why |
| --- | --- |
| Wait for all earlier writes | One client's long queue would delay every expiry, more so with each competing client. |
| Release the earlier writes first | Any expiry would end the clients' equal shares. |
| Decode a held stage's keys | It copies the parts, and pauses the node loop. |

**Cost.** While records expire under overload, the leader counts the keys of its backlog, in about 32 bytes each; the time was not measured. An unrelated expiry ends the hold of a staged write and of its group.

**Tests.** `RecordExpirerTest.expiryFollowsARenewalInTheBacklogOfItsClient`, `expiryFollowsARenewalInAHeldStagedWrite` and `expiryDoesNotWaitForABacklogOfOtherKeys`.
