# T31 and T29: expiry fell behind writes, and kept an idle leader busy

**Found by** independent testers (models), on real processes and by reading.

**Symptom.** Under 160,000 expiring puts a second, a quote stayed VALID for 75 s after its rate's time to live. After 3 million records had expired,
the idle root leader used up to 64% of a core.

**Cause.** The leader read one page of deadlines in hash order for each commit. A page was sized by the record count, so it covered all of a sparse table.

**Fix.** A tournament tree finds the earliest deadlines, and each queued change permits two more expiries; see [expiry](../expiry.md) for the rejected options.
In the tester's script the quote was then under 0.1 s late, with at most 271,000 records in place of 9.3 million.

**Cost.** The tree takes heap of up to a sixteenth of the table of deadlines. A cluster accepts fewer expiring puts, since it now also deletes them: in one
second of that script, 29 batches for each client in place of about 80, with three nodes on four shared cores. No format changes.

**Tests.** `RecordExpirerTest.expiriesKeepUpWithPutsThatExceedTheLimitsOfATick` and `dueRecordExpiresAtTheNextTickBesideManyOthers`.
