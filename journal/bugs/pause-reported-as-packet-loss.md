# Two pauses of a node were reported as a loss of large packets

**Found by** an independent tester (a model), on real nodes. [The report of such a loss](follower-loses-large-packets.md) had introduced it.

**Symptom.** After two pauses of 3.6 s, a node was degraded with `LARGE_PACKET_LOSS` for minutes, and led nothing.

**Cause.** An idle bulk lane has one heartbeat a second, so such a pause exceeds its read timeout, and not that of the busy control lane. The count of those failures never expired.

**Fix.** A pause of this node, or a silent peer, clears the count, and failures in the next second are ignored.

**Not chosen.** A higher threshold for consecutive failures would still have reported a series of pauses.

**Cost.** A pause ends the backoff of a link that does lose large packets, so it is tried again sooner.

**Test.** `BulkFailuresTest.failuresAroundAnInterruptionDoNotCount`. It does not cover the detection of the pause, which only the tester's script checked.
