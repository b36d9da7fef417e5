# The barrier

## Problem

A lookup must see every acknowledged write, with no clock assumption, and go on while the root group elects.

## Decision

The plan was to build Raft's ReadIndex first. The library study had measured a follower's ReadIndex at 1.4 to
2.3 ms, most of the 2 ms target for a whole lookup, and it stops during an election. So only the quorum barrier
was built. ReadIndex and read leases were not compared with it in this system.

Two changes to the design made it simpler:

- **The evidence table holds only stable revisions.** The design let a voter apply a revision early, and forbade
  every answer to reveal it. Here committed entries wait in a feed until a majority has received them, so no other
  code knows about stability. A barrier that overlaps a write may wait for that write's stability. With three
  voters, the node and one replier already are that majority.
- **Leadership is confirmed in the same round.** A reply carries the replier's voting term for each shard in the
  request, so a commit needs one round trip instead of two.

Every node applies every entry, so the node that took a write completes it from its own log. The leader sends no
reply, and a resend is deduplicated like a client's retry.

A round trip on the barrier's connection takes 27 to 32 µs when the node loop is also that connection's I/O
thread, and 275 to 346 µs with a hand-off ([peer-transport.md](peer-transport.md)).
