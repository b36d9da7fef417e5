# A late write revived the source's heartbeat

**Found by** an independent tester (a model). The source was cut off from factd for 14 s. When the link returned, a heartbeat of 3 s existed again, 12 s after a commit that factd lacked.

**Cause.** A time to live starts when its write applies, and the SDK retried that write for 20 s.

**Fix.** The write with the rows puts the record `lease` with a third of the time to live. After its acknowledgement, a second write renews the heartbeat on the condition of that lease. So the error is at most that third,
by the cluster's clock. A short client timeout alone was rejected, because TCP may deliver the request after it.

The first version let each lease expire. A tester found that this ended the hold of the next rows, which halved a hot fact's commits. The renewal now deletes the lease.

**Cost.** One more write each second. **Test.** `HeartbeatTest`.
