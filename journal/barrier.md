# The barrier

## Problem

A lookup must see every acknowledged write, with no clock assumption, and go on while the root group elects.

## Decision

The quorum barrier is the default. ReadIndex is never faster, and stops lookups for 1 s when the root leader pauses. Read leases
save 0.4 ms on loopback and 4 ms with a delay between nodes, but assume bounded drift, and a failed node stops lookups for up to 265 ms.
Both were behind `--barrier` until release 0.3.0, and are now in `experiments/barriers/variants.patch`.

Two changes to the design made it simpler:

- **The evidence table holds only stable revisions.** The design let a voter apply a revision early, and forbade
  every answer to reveal it. Here committed entries wait in a feed until a majority has received them, so no other
  code knows about stability. A barrier that overlaps a write may wait for that write's stability. With three
  voters, the node and one replier already are that majority.
- **Leadership is confirmed in the same round.** A reply carries the replier's voting term for each group in the
  request, so a commit needs one round trip instead of two.

Every node applies every entry, so the node that took a write completes it from its own log. The leader sends no
reply, and a resend is deduplicated like a client's retry.

A round trip on the barrier's connection takes 27 to 32 µs when the node loop is also that connection's I/O
thread, and 275 to 346 µs with a hand-off ([peer-transport.md](peer-transport.md)).

## The other two variants

**ReadIndex** runs on the barrier's connection, not through SOFAJRaft, whose own took 1.4 to 2.3 ms on a follower in the library study.
A follower asks the root leader, which confirms its term with a majority and replies with a revision. That revision cannot be the
leader's applied index, because two followers can apply an entry, and so make it stable, before the leader does. It cannot be the
commit index either, which may name an entry that is no revision. So the confirmations carry revisions, as quorum replies do.

**Read leases** come from the voters, not from the leader, so they survive an election. A holder asks for a lease in each round, at
least every 100 ms. A voter counts toward a revision's stability only after its holders have received that revision. A holder with
leases from a majority is thus current whenever it has applied all that it has received, and otherwise runs a quorum round. A lease
lasts 200 ms on the holder's clock and 250 ms on the voter's. A holder that completes no round stops asking, or a one-way partition
would block writes for ever. Commits still need a round, for their shard's leadership.

**Nodes may disagree.** Every node serves all three kinds of request, and stability always respects granted leases. The alternative,
a mode in the cluster layout, could not have been changed by a rolling restart. The price: a restarted voter has forgotten its
leases, so in every mode it counts toward stability only after 250 ms.

## Measurements

Commit `6cac55e`, 32 idle vCPUs (AMD EPYC), three runs each, all listed. No run had a violation.
`experiments/barriers/run latency MODE --warmup 2` has 600,000 facts, 60,000 lookups/s and 200 writes/s for 14 s. The storm is the second
of the run, so the JIT compiler is still busy, and its p99 is above that of longer runs. Times are in ms.

| Loopback | `quorum` | `read-index` | `read-lease` |
| --- | --- | --- | --- |
| Lookup p50, no storm | 1.77, 1.68, 1.70 | 1.85, 1.69, 1.80 | 1.27, 1.26, 1.31 |
| Lookup p99, no storm | 4.2, 3.3, 3.3 | 3.9, 3.4, 3.5 | 3.1, 2.6, 2.7 |
| Lookup p50, storm | 2.8, 2.4, 2.8 | 4.2, 2.7, 4.0 | 1.8, 1.9, 2.3 |
| Lookup p99, storm | 92, 26, 27 | 27, 25, 27 | 20, 26, 31 |
| Write p50 | 4.4, 3.4, 3.6 | 3.8, 3.5, 4.6 | 3.8, 3.9, 4.6 |
| Write p99 | 36, 29, 38 | 26, 35, 52 | 36, 61, 56 |
| Storm recovery | 3,305, 3,123, 3,132 | 3,166, 3,123, 3,207 | 3,124, 3,138, 3,176 |
| Server CPU, s | 135, 113, 114 | 119, 116, 118 | 112, 114, 112 |

`--peer-delay-ms 1` adds at least 2 ms to a round trip; its timers round up to 1 ms. The host was busier during these runs.

| `--peer-delay-ms 1` | `quorum` | `read-index` | `read-lease` |
| --- | --- | --- | --- |
| Lookup p50, no storm | 6.1, 6.6, 6.1 | 14.2, 6.6, 13.9 | 1.7, 1.6, 2.5 |
| Lookup p99, no storm | 9.6, 10.8, 9.7 | 20.0, 10.8, 20.0 | 5.0, 4.5, 7.6 |
| Lookup p50, storm | 12.3, 10.4, 11.5 | 17.3, 10.8, 15.3 | 4.1, 2.2, 3.9 |
| Lookup p99, storm | 117, 37, 52 | 47, 52, 44 | 61, 23, 25 |
| Write p50 | 16.7, 12.5, 13.2 | 13.5, 15.1, 12.4 | 17.5, 11.4, 11.5 |
| Write p99 | 56, 43, 49 | 39, 49, 44 | 63, 60, 66 |
| Storm recovery | 4,618, 3,297, 3,434 | 3,342, 3,478, 3,173 | 3,580, 3,173, 3,186 |
| Server CPU, s | 128, 106, 108 | 105, 104, 103 | 109, 109, 108 |

The second `read-index` run has the latency of one round trip. Probably its load generator used the root leader; that was not recorded.

`experiments/barriers/run faults MODE` pauses the root leader for 3 s, and later kills it, at 10,000 lookups/s. The three modes ran at the
same time, on 10 cores each. At that commit, an answer of any status ended a gap in lookups.

| Gap in ms | `quorum` | `read-index` | `read-lease` |
| --- | --- | --- | --- |
| Paused: lookups | 63, 33, 29 | 1,051, 1,007, 1,051 | 31, 237, 262 |
| Paused: writes | 780, 1,015, 1,014 | 796, 995, 1,047 | 765, 816, 816 |
| Paused: commits | 1,739, 1,111, 1,861 | 1,107, 1,089, 1,273 | 2,051, 1,731, 1,988 |
| Killed: lookups | 29, 53, 72 | 78, 74, 76 | 191, 171, 181 |
| Killed: writes | 69, 91, 74 | 79, 76, 73 | 258, 257, 260 |
| Killed: commits | 94, 122, 112 | 111, 114, 102 | 297, 181, 294 |
| With the delay, paused: lookups | 77, 38, 42 | 1,071, 1,144, 1,126 | 37, 265, 36 |
| With the delay, paused: writes | 820, 926, 1,031 | 1,063, 847, 1,086 | 910, 957, 1,033 |
| With the delay, paused: commits | 1,125, 1,986, 1,793 | 1,873, 1,270, 1,314 | 1,172, 1,238, 1,128 |
| With the delay, killed: lookups | 47, 27, 19 | 189, 177, 140 | 110, 148, 175 |
| With the delay, killed: writes | 98, 109, 114 | 117, 110, 85 | 190, 261, 199 |
| With the delay, killed: commits | 287, 248, 140 | 324, 240, 171 | 330, 347, 320 |

## Wrong guesses

- **The barrier causes the tail of lookups in a storm.** A lease removes the round trip and both thread hops, so it bounds any gain in the
  barrier: 0.4 ms at p50 and 0.6 ms at p99 without a storm, and nothing measurable in a storm's p99 or in server CPU.
- **With leases only writes wait for an expiry.** Lookups wait too, as soon as their node has received an entry that cannot become stable.
  A lookup would have to compare its closure with the unstable entries to avoid that.
- **The root leader may answer a ReadIndex request through its own barrier.** With mixed modes, seeds 364 and 365 showed a leader that
  answered from its read lease, so a `read-index` node depended on clocks. The leader now always runs a round.

## Asking only the fastest majority

A busy node sent 31 of 32 rounds only to the voters that had answered first, which halves the barrier's messages on three nodes. With 60,000
lookups/s for 9 s and no storm, the servers used 100, 108, 100 CPU seconds, against 103, 100, 104 without the change. Other jobs were overloading the
machine. Lookup p50 was 10.2, 4.5, 2.7 ms against 12.2, 9.1, 4.6, but it fell from run to run, and the change always ran second. The result is
inconclusive, and the change lets one slow voter delay a round, so it was not adopted then. [message-load.md](message-load.md) has the later version, which hedges.

## Checks

The simulation's minority check allows a `read-lease` node the 200 ms of its lease. Three mutations show that it catches a broken variant.
`simulation/run --barrier MODES` passed 7,000 seeds each for `read-index`, `read-lease` and a mix of all three: seeds 1 to 2,000 before the
first commit of the variants, and the rest at `369f826`.

`factd verify --server-option=--barrier=MODE` ran on an overloaded machine, with an unchanged checker. It judges a partition only after 500 ms.

| Mode | Commit | Seed | Seconds | Node faults | Operations checked | Violations | Converged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `read-index` | `6cac55e` | 201 | 120 | 9 | 279,461 | 0 | yes |
| `read-lease` | `6cac55e` | 203 | 120 | 6 | 287,768 | 0 | yes |
| `read-lease` | `369f826` | 204 | 90 | 11 | 211,854 | 0 | yes |
