# An expiry waited behind other clients' abandoned writes

**Found by** an independent tester (a model), on real processes. It is T31 by another path.

**Symptom.** With syncs of 700 ms and 30 clients that put 1 MB each, a quote was VALID 35 s after its rate's deadline. With syncs of 1 s and 60 clients, all reads were refused for over 50 s.

**Cause.** An expiry waited for as many bytes as the root leader's backlog had, up to 128 MiB, whatever their keys. The backlog keeps writes whose callers have timed out.

**Fix.** An expiry [waits only for the writes that may renew its record](expiry-overtakes-queued-renewal.md), and for at most 1 s. Without that limit, one staged write in a long queue would delay all expiries.
In one run of each case, the quote was VALID for 1.8 and 2.9 s after the deadline, and in the second, 6 lookups were refused.

**Cost and limits.** An expiry overtakes an unacknowledged renewal that stays queued for 1 s past the deadline. It still waits for the entries in flight.

**Tests.** `RecordExpirerTest.expiryDoesNotWaitForABacklogOfOtherKeys` and `expiryWaitsAtMostASecondForAWriteInTheBacklog`.
