# Rejoin with an old or empty disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. Unprotected, SOFAJRaft lost 100
acknowledged entries in this order of events: C is down; A and B commit; A dies; B restarts from an old
copy; C returns. A restored disk looks like any other, so every start must be treated as one.

## The rule

`dev.factd.consensus.rejoin.Rejoin` holds it, with no I/O, thread or clock.

1. The replica refuses all Raft requests, and surveys the voters of the newest configuration that it
   hears of. The highest term and log position in two consecutive surveys are its *floor*.
2. It adopts the term and accepts entries. It votes only in later terms, and only for logs that reach the
   floor. It campaigns only once its own log does; it is then *restored*.
3. It answers, and confirms leaders, once it has applied the floor and a leader's commit index.

One path serves a restart under a live leader, a restart of everything and the first start: a live
leader's last index is simply the highest reply.

From step 2 its acknowledgements count, which is slightly before it has the leader's last index. This is
safe: an acknowledgement can commit only an entry past the commit index, and says that the replica holds
the whole log up to it. Withholding them could stop a new leader from ever committing.

## Options that failed

The first plan was "hear from enough replicas to intersect every majority". That is right for three
voters, where it means all of them. For four and five it fails in three ways.

| Counterexample, voters A to E | Fix |
| --- | --- |
| B votes for A, or acknowledges its entry, loses its disk and hears C, D and E. Then A's delayed request reaches C, and A counts C with the B that has forgotten. | Those that reply *fence* the silent voter: they refuse it until it reports its state, and end its term if it leads or campaigns. |
| A, B and C hold an entry. B and C lose their disks, and each hears the other, D and E. | Unless all voters reply, only restored ones count. The price: a restart of all five needs all five, or the override. |
| D replies before it gets A's entry, and A replies after it has committed it and lost its own disk. | Two consecutive surveys. One more round trip. |

Considered and not built: incarnation numbers on every vote and acknowledgement, because SOFAJRaft cannot
take back a counted one; waiting out old messages, which assumes bounded delay; and a new election on each
restart, which makes every restart an outage.

A floor can become unreachable, if its only holder loses its disk. So surveys go on until the replica is
restored, and a later one that all voters answer may lower the floor.

## Evidence

`RejoinSimulationTest` runs the production class behind a minimal Raft, with delayed, reordered,
duplicated and lost messages, and with fewer than a majority of disks old or empty at once. 20,000 seeds
each of 1 to 5 voters, some with learners, kept all invariants and recovered
(`-Drejoin.seedCount=20000`). With one part of the rule broken, this many of 20,000 seeds lost safety:

| Defect | Voters | Seeds |
| --- | --- | --- |
| Trusts its disk | 3 | 18,891 |
| Votes for any log | 3 | 3,833 |
| Campaigns before it is restored | 3 | 73 |
| Counts replies of replicas that are not restored | 5 | 59 |
| Ignores the terms in replies | 3 | 9 |
| Ignores fences | 5 | 8 |

The first scheduler never found the fence defect in 20,000 seeds. It did once it favored restarting the
replica that had just responded, and connected a new random subset for each step. Reusing query ids after
a restart was never caught; random first ids rest on reasoning alone. The fence and the second survey also
have scripted tests.

The simulation found one bug in the rule: replicas copied fences from each reply, so those that were not
restored passed one back and forth for ever, against the only electable replica. They now copy fences only
before their first floor.

The simulation has no membership change. `RandomFaultTest` mixes those with crashes, empty disks and
partitions on real sockets; 150 seeds passed (`-Draft.seedCount=150`).

## A voter that lags behind a membership change

Seed 3112614 of the whole-cluster simulation lost committed entries with one damaged disk. A shard's voters changed from A, B, C
to A, C, D while C was paused. B deleted its replica, and opened an empty one when the shard was to move back. A then returned with an
old disk. A, B and C all replied, so the survey was complete for the old configuration, and they elected C. The rule assumed that only
a fault empties a replica, but a move does too.

An empty replica that is no member of its own configuration now makes a survey also cover that configuration, unless a majority of
restored voters has replied.

| Version | Seeds that stall | Why |
| --- | --- | --- |
| Before | 2 of 600,000 | Other causes |
| Any empty replica that is no voter in its own configuration | 3 of 3,000 | A wiped root learner knows only the founding voters, which may be removed. |
| Only non-members, and only without a restored majority (chosen) | 34 of 300,000 | A survey cannot tell whether the empty replica's configuration is older or newer than the log's. If it is older, it names a node that has left. |

So the fix trades one loss of data in 900,000 seeds for a stall in 9,000, which needs an operator. It is also partial: it does not apply
once B has copied the first entries, nor if a demoted root voter loses its disk (seed 5036571).

Not built, and probably better: end a move only when every new voter has the new configuration, so that no lagging voter outlives the
old replicas. That needs the followers' match indexes in the consensus interface. Asking restored voters again after a survey's timeout
is a one-line change that ends the stall of seed 4258731, and 10 of the 35 failed seeds of `aaab202` pass with it. It has not been through
the fault runs, so it is not applied.

## Overrides

`isDiskTrusted` sets the floor to the local term and skips the surveys. `survivors` runs the surveys among
the listed nodes only and then replaces the configuration, so the best surviving log still wins. Both can
lose acknowledged writes, so both are off. [docs/storage.md](../docs/storage.md) says when to use them.
