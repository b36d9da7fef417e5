# N20: a follower behind a slow link never got past a large entry

**Found by.** an independent tester (a model), on real processes.

**Symptom.** At 10 Mbit/s, the leader sent 147 MiB for one write of 7 MiB, and the follower never caught up.

**Cause.** A call had a fixed timeout, its late response was discarded, and the repeated call took as long. Snapshot chunks had the same fault.

**Fix.** Calls no longer time out while their peer is heard from. After 500 ms the caller sends a `CallQuery` behind the request, on the same lane. The peer answers with an
error only if it is not working on that request, which proves a loss. This replaces the keep-alives of a snapshot installation.

**Rejected.** Doubling the timeout after each expiry, or after each late response. Both repeat the entry several times, and a partition or a pause leaves long timeouts
that delay the next recovery.

**Cost.** One changed message between nodes, and two set operations for each request.

**Test.** `SlowPeerTest.followerBehindASlowLinkAcknowledgesALargeEntry`, `SlowPeerTest.followerBehindASlowLinkDownloadsASnapshot`.
