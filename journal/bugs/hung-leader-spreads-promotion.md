# A leader with a hung disk blocked the takeover after its own end

**Found by** a developer (a model), as the remainder of [an earlier fix](no-takeover-after-hung-disk.md).

**Symptom.** The leader of a shard's two voters began to promote the third while its disk hung, and was killed within 10 s. The shard stayed down.

**Cause.** A leader sends entries during its own sync. So the survivor had the joint configuration, which permits no takeover, and which only that leader could withdraw.

**Fix.** The leader of two voters sends a joint entry only once its own disk has it. If the disk hangs later, the other two commit the final entry without it. A delay of messages needs no new argument for safety.

**What remains.** The leader may fail after it has sent the joint entry and before the final one, which takes a round trip and the followers' syncs. It and the partner may then have committed entries that the survivor lacks.
A takeover would need the partner's vote, which is a new protocol.

**Cost.** Once for each change of two voters, the leader's sync and those of its followers run in sequence.

**Tests.** `BlockedTakeoverTest.survivorTakesOverFromALeaderThatIsKilledWhileItsDiskHangsAtAPromotion`. `survivorTakesOverFromALeaderThatFailsBetweenTheTwoEntriesOfAPromotion` is expected to fail.
