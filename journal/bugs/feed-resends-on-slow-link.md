# Barrier messages repeat a large entry on a slow link

**Found by** an independent tester (a model), on three real nodes. One follower had a link of 10 Mbit/s.

**Symptom.** After one write of 7 MiB, the link carried seven more copies, and the follower was unready after 40 s. With the other follower killed, a read waited 23 s.
One run on saturated cores had no write for 62 s, which is not fully explained. No data was lost.

**Cause.** Every peer sends a missing entry after 300 ms, and repeats it after a timeout that assumes 5 MB/s. Barrier rounds queue behind the copies.

**Fix.** Barrier messages carry no entry above 256 KiB. The log delivers it once, with no timeout. A node that lacks such an entry when the root leader fails now waits for the election.

**Rejected.** A resend only after evidence of a loss, as in the log. Each peer would still send one copy, and the barrier would wait behind it.

**Test.** `EvidenceFeedTest.largeEntryIsNotSentWhileTheLogCarriesItOnASlowLink`.
