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

| Option | Seeds that stall | Verdict |
| --- | --- | --- |
| None | 2 of 600,000 | Loses data |
| Also survey the configuration of any empty replica that is no voter in it | 3 of 3,000 | A wiped root learner knows only the founding voters, which may be removed. |
| The same for non-members only, and only without a restored majority (release 0.1.0) | 34 of 300,000 | A survey cannot tell whether the empty replica's configuration is older or newer than the log's. It also stops working once B has copied an entry. |
| End a move only when every new voter has the new configuration | Not built | The first guess at a complete fix. It misses a lagging voter that the move itself removes, such as a partitioned one. |
| **The layout records the log position at which a move ended** | See [simulation.md](simulation.md#large-seed-ranges) | Chosen |

Both failed rules lacked an order between the layout's configuration and the log's, and the position gives one. A shard's leader reports
it with the reached target, and the layout that lets B delete its replica stores it. Every replica is opened from a layout at least that
new. One whose log is older reports the layout's position and voters in place of its own, so the survey's existing rule, "the newest log's
voters must reply", does the rest. No message changed. `--force-members` ignores the position but adopts its term, so that the surviving
log is newer at the next start.

The root group has no such position, and needs none for one lost disk: a demoted voter stays a learner and keeps its log. Seed 5036571
wiped a voter and a demoted voter at once, while the third lagged.

| Option | Result |
| --- | --- |
| A majority of empty disks never gets a floor if another log exists | Stalled 2 of about 3,000 seeds: a founder that has not yet received an entry is empty too, so one lost disk sufficed. |
| **A majority of empty disks also waits for the learners** | Chosen. It misses only a new voter that the lagging one has never heard of. Two nodes that lose their data at once can always recreate a consistent old cluster, so `docs/guarantees.md` limits P1 to one at a time. |

Two more faults were fixed with it:

- The scripted test of that seed showed that a later survey could lower the floor after hearing only the *old* voters, because each starts
  from the replica's own configuration. Lowering now needs enough replies from the configuration that set the floor too.
- A survey never asked a restored voter twice, so it never learned that a silent one had been removed (seed 4258731). It now asks again after its timeout.

### Independent review

A reader who had not written the fix found no counterexample. It rests on three facts: the position is committed, so a majority of the
layout's voters holds it; a log with a later term contains it; and a node opens replicas only from a layout that is newer than its start,
so an old disk learns the position too. On real processes, after a completed move and with one node's shard directories replaced by copies from before it:

| Case | Result |
| --- | --- |
| `--trust-disk` beside one current voter | It caught up from that voter, and no definition was lost. |
| `--force-members` with that node alone | It served its old state and took defines. They survived a restart without the flag, two added nodes, an empty disk and a second `--force-members`. |
| A restore of a backup from after the move, then another move and a restart | Complete. A restore writes a founding layout, which has no position. |

`ReopenedReplicaTest` was rewritten with the fix, and is stricter. It keeps the four assertions of the old one for both damaged nodes, adds a
partly copied replica, and gets each reply from a real `Rejoin` in place of a fixed state. It no longer asserts that no higher term is adopted and that
no members are forced. The empty replica now starts in term 0, so it must adopt one, and the simulation's host still throws if members are forced.

## Caught up before its own last entry

In seed 31116377 the root leader committed revision 78 with one follower, while the third voter was cut off. The follower restarted, and the leader lost
its disk. The follower's floor covered only the others' logs, so a delayed heartbeat with commit index 76 ended its catch-up, and it completed a barrier
with the third voter at revision 76. No entry was lost, but the answer was old. The catch-up target now includes the replica's own last entry.

## Old voters that forgot their replacement

In seed 11233398 a shard's voters had changed from A, B, C to A, B, D, while A lagged. The layout did not yet have the position. C was wiped
and B got an old disk, so A, B and C completed a survey and overwrote what only D had. That is one lost disk among three voters, which P1
covers, and the layout named D all along.

The root group had the same fault, which no seed had found. There it outlasts the change: with A cut off, `factd node remove` reported C as
removed. C, wiped and started again as a founder, and B with an empty disk then elected A. `VoterChangeTest` scripts both.

| Group | Option | Verdict |
| --- | --- | --- |
| Both | Let the injector count a crashed node as damaged | It would hide the seed and leave both faults. |
| Shard | Always survey the target | Any restart would wait for a dead destination. |
| Shard | **Survey the target if most voters are not restored** | Chosen. A majority of the old voters has stored a committed change, so only such a majority can forget it. |
| Shard | Survey abandoned targets too | They are usually dead, and delete their replicas when the move ends, so the wait might never end. |
| Root | Survey all learners if most voters are not restored | A restart of the cluster would need every node, and A has never heard of D. |
| Root | **Remove a voter only once the remaining ones report the addition from their own logs** | Chosen. The heartbeat's layout generation is no evidence: in the seed, A had the layout from its peers before its log had the change. |

The root rule exempts voters that are dead or leaving, or two lost hosts could never be replaced. Such a node, a removed one that runs again
under its id, and a lost disk can still form the old cluster, and no reply distinguishes it from the real one. `docs/guarantees.md` says so.

Three more gaps were found by reading. Each needs only one lost disk.

| Gap | Fix |
| --- | --- |
| A survey asks the newest log's voters. A removed voter that lacks its removal can campaign, hold a forgotten vote, and get the last one from a voter that lags too. | The survey fences the voters that a restored reply still names. A voter that lags behind both the addition and the removal does not name it. Such a candidate can win only while its removal is uncommitted, so the newest log also names the voters whose removal it has not applied. After a restart of all voters, that may fence a node that left long ago, which costs one query a tick. |
| A leader that has appended its own removal can commit with a forgotten acknowledgement. | It appends nothing after that entry. |
| A wiped node copies the root log up to where it was the only voter, restarts, and asks nobody. | It also surveys the layout's voters. |

## Overrides

[identity.md](identity.md) replaces these overrides, the rule for lagging root voters and the rule for partly copied logs. The code
now calls a survey a *query round*, and the floor the *lower bound*. As first built:

`isDiskTrusted` sets the floor to the local term and skips the surveys. `survivors` runs the surveys among
the listed nodes only and then replaces the configuration, so the best surviving log still wins. Both can
lose acknowledged writes, so both are off. A node refuses both together, and a second start with the same one.
[docs/storage.md](../docs/storage.md) says when to use them.
