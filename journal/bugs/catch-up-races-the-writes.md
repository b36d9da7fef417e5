# A node that needed a snapshot never caught up under steady writes

**Found by** two independent testers (models), on real processes.

**Symptom.** With 600 MB of evidence, writes of 12 MB/s and a round trip of 20 ms, a restarted node downloaded six snapshots in 180 s, and was not ready.

**Cause.** Each snapshot deleted the log through the previous one, also while a member downloaded an older one. The root group takes a snapshot for each
eighth of its state, so the entries after a download were gone when it ended. A download also had one chunk in flight, and ran at 21 MB/s.

**Fix.** `LogRetention` keeps the intervals that a member lacks, if that member has reported a log behind the snapshot within 30 election timeouts. It deletes
the oldest once the others reach the size of the state, where another download is cheaper. A node's downloads share a window of 2 MiB, in chunks of 128 KiB.

| Option | Why not |
| --- | --- |
| Keep the log from the snapshot that is being downloaded | The leader does not know which offer the member took, and a member that copies the log has the same race. |
| Keep it only while the member is responsive | A pause of a second, or a restart, would waste the download. |
| A window that follows the round trip | The queue on a slow link raises the round trip, so the window would grow where it delays lookups. |

**Cost.** The leader's log can be longer by the size of the state plus one interval. No format changes.

**What remains.** A leader that is elected during a download has kept no log for it, so the member may download once more.

**Tests.** `SlowLinkTest.rootReplicaCatchesUpOnALinkOfTwiceTheWriteRate` and `GroupStorageTest.downloadKeepsAWindowOfChunksInFlight`.
