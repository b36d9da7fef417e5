# Reads from a shard's leader always failed over a long round trip

**Found by** a developer (a model), who confirmed a model's lead on real nodes.

**Symptom.** With a round trip of 1.6 s between nodes, every forwarded lookup and explanation was refused as `UNAVAILABLE`. Listings and scans already failed at 1.2 s. The documented limit is 2 s.

**Cause.** Such a read takes one round trip to the leader, and at least one for the leader's barrier. Its timeout was 3 s, and a caller could only lower it.

**Fix.** The timeout is five round trips of the node's barrier, from 3 s to 10 s. It uses the shorter of the last two samples, so a pause does not raise it.

**Rejected.** A longer fixed timeout, which would delay the refusals for a shard without a leader on every network. The barrier's smoothed estimate, which needs minutes to rise that far.

**Cost.** None below a round trip of 600 ms. A consistent lookup still repeats its attempts for only 3 s.
A barrier keeps its timeout of 2 s: with the fix, 4 of 120 concurrent requests were refused after that time, and no read from a leader.

**Tests.** `ForwardedLookupTest.leaderAnswersOverLinksWithALongRoundTrip`, `PacingTest.readTimeoutFollowsALongRoundTripButNotAPause`.
