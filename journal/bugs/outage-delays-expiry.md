# A quote outlived its rate during an outage, and its age was too low

**Found by** an independent tester (a model), on real processes. The first part is the remainder of K25.

**Symptom.** With hung disks on two of three nodes, a quote was VALID 20 s after its rate's deadline, and for 0.3 s after a healed partition.
After any outage, `stale_age_ms` counted from the late expiry: it was 2.2 s for a deadline 16.8 s ago.

**Cause.** An expiry is a log entry, but a barrier needs neither a leader nor a disk. Only the first barrier of a process waited for overdue records. A row's change time was that of its entry.

**Fix.** A leader logs an entry each second while any record can expire. A node that has applied none for 2.5 s releases no barrier while it has a record that was due 2.5 s ago, also after the log has resumed.
From feature level 1 on, the change that replaces an overdue record has the time of its deadline.

**Rejected.** Refusing only the facts that read such a record would put a second rule of validity into every lookup, scan and commit.
Judging by the entries' lateness alone would refuse reads for long after a leader's monotonic clock has stood still.

**Cost and limits.** An outage of writes becomes one of all reads once any record is overdue, as a source's heartbeat soon is. Lookups continued before.
A second tree of deadlines takes up to 6% of the deadline table. A record still outlives its deadline by 2.5 s in an outage, and by the commit latency in a slow log.
An age that counts from the commit can be too low by as much.

**Test.** `OverdueRecordTest`.

**A gap in the first fix.** The same tester found that `PlainPuts`, the fast path of small puts, kept the entry's time. It now leaves an overdue row to the general path. `PlainPutsTest` compares both paths with short times to live, at both feature levels.
