# A download never ended if the leader's snapshot was truncated or deleted meanwhile

**Found by** an independent tester (a model), on three real nodes.

**Symptom.** A wiped node was still not ready after 75 s.

**Cause.** The leader verified its snapshot only for a request at offset 0. The follower kept its partial file, so each retry resumed at a later offset.

**Fix.** The leader also verifies the file when it has no bytes for a request, and then replaces it as before.

**Test.** `DamageTest.leaderReplacesASnapshotThatIsTruncatedOrDeletedDuringItsDownload`.

**Cost.** A request for a superseded snapshot makes the leader read its current one once.
