# Late attempts, shared revisions and cluster identity

These faults were found by reading, and were first only documented. Nothing here was chosen by measurement.

## Abandoned attempts of Define, Subscribe and Unsubscribe

The SDK repeats a call on another node. The first attempt may sit in a paused node, and apply after a later delete.

| Option | Verdict |
| --- | --- |
| A replicated history of request ids in each shard | It stops the copy of an answered call, but not a call that timed out and never applied. |
| The client's cached revision as a fence | A define after another client's delete would be ignored, or need a retry that applies twice. |
| A fresh revision for each call | Chosen, at one more round trip. A define that finds a later tombstone is ordered before that delete. |

Subscriptions have no tombstones in the root log, so their id is the revision of an empty write, and the highest id of a name wins
in every shard. Both fences expire, with the sweep or after 4,096 other names. The SDK then gets a new one.

## Compare-and-set on a shared revision

Coalesced writes share one revision, which is also the winner's version. No single number serves an overwritten write: a condition
needs one that differs from the version, and a wait for a notice needs one that is no lower. The revision minus 1 makes an old notice
look current, and a later revision may never get a notice. So the response has both `revision` and `version`. The version of an
overwritten write is 1, because 0 would match after a delete.

That left the fault in place for a caller who passes `revision`, which is the version of every write that is not overwritten. The
wrong guess was that no number serves both uses. One does, if it is never a revision.

| Option | Verdict |
| --- | --- |
| The winner in a second entry | The second entry may be lost with the leader, and the first publishes a value that starts repairs. |
| Refuse a condition on a shared version, or raise the version when one arrives | It also fails callers who read the record. It changes how entries apply, so nodes would diverge in a rolling upgrade. |
| Remember which client was overwritten | HTTP and CLI callers have no identity, and that client may have read the record since. |
| Reserve the log index before the entry | Chosen. The leader appends a marker, which the feed skips like a Raft configuration entry. |

No read or notice has the reserved index, so "at least that index" means "at least the entry's revision". Only responses change, and no
evidence row. A node of 0.1.0 treats the marker as an empty revision. That was first thought harmless, but in a rolling upgrade its notices
had the reserved index without the write, which the benchmark's checker reported. The leader now reserves nothing while it hears such a node. The cost is one
log record of 2 bytes for each entry that writes a key twice; it was not timed.

The simulation's oracle uses `version`: a put that owns its version is the only candidate value. Before, it could not recompute 0.6 to
0.8% of the commits of 900 seeds.

An independent review found no path on which the index before such an entry is a write: both are appended in one term and in order, and after a
dropped entry that term appends nothing more. It also found none on which a closure that arrives in parts makes a record current too early, since a missing segment is never current.

## Definitions

- A define without `base_revision` runs once in each term, but its node sends it again to each new leader. The late reply of the old leader
  then completed the call, and the queued copy recreated the fact after the caller's delete (simulation seed 8450844). A reply now repeats
  the request's term, and only the highest term that was sent completes a define. Giving every define a `base_revision` would also work, but
  a caller that makes one attempt could then get `REQUEST_EXPIRED`.
- A new shard leader whose evidence table lagged saw a redefinition but not the delete after it, and created the fact again. It now
  defers creations, and its sweep, until its first barrier.
- The root group cannot refuse a redefinition whose hash collides with a first definition, so the node asks the shard's leader before
  the write, and again after it for a concurrent define. A redefinition therefore needs that leader.
- That check lets a client's later invalidation overtake its redefinition, which the retry history then skipped as superseded. A retry
  could already cause this. An invalidation no longer supersedes anything.

## Subscriptions after a restore

A backup cannot name later subscriptions. A flag for "this subscriber is new" was rejected, because a program that subscribes at each
start would always set it. Every name must be unsubscribed once instead.

## A second founding

Empty founding nodes cannot know that a cluster existed. The first root leader chooses a uid, which peers compare in the handshake
and clients send in a header. An empty founding node refuses other nodes that have a uid: it could otherwise found a log and also
take entries of the old one. A restore keeps the uid, so that running clients continue.
