# A shard continues when a second replica fails

## Problem

A node reboots, and its replica is demoted after 7 s. If one of the two remaining voters then fails, the shard stayed down after the first node
had returned. Two of three replicas ran on intact disks, and etcd would have continued.

The returning replica cannot vote, because its disk may be old and it cannot ask the failed voter what it has forgotten.

## The rule

Every quorum of two voters includes both. So a voter that has forgotten nothing, and whose last configuration has two voters, has every
committed entry. It lacks only a vote, and a guarantee that the other voter does not do the same behind a partition.

| Step | Who | What |
| --- | --- | --- |
| Offer | The survivor | Its heartbeat names its next term and the voter that is down, [stores no entries](bugs/no-takeover-after-hung-disk.md), or has ignored its pre-votes for a second. |
| Grant | The root leader | If that node is unresponsive or not ready, the layout records the survivor, the term and a serving replica, the *partner*. A shard has one pending grant at a time, whose [term may be raised](bugs/unused-grant-blocks-takeover.md). |
| Takeover | The survivor | After a barrier, it leads that term without an election. Its first entry makes the partner the second voter. |
| Settlement | The root leader | Once a leader of that term or a later one has committed, the layout keeps only that leader's term. |

The old and the new quorum intersect in the survivor, so no joint configuration is needed. But the survivor may restart on an old disk, beside the
failed voter, and neither then knows of the takeover. So a restarted replica also needs the partner's reply while a grant is pending, and afterwards
a log that reaches the settled term. A voter whose log is older than that term gets no grant.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| The returning replica breaks the tie | It can vote for one side, lose its disk and vote for the other. The arbiter must not forget. |
| The root group records every promotion, and which replicas are in sync | Unnecessary: a promotion needs the survivor's acknowledgement, so its own log shows it. Only takeovers need a record. |
| The survivor becomes the only voter | Its commits would be on one disk. |
| An operator's `--force-members` | It starts an epoch, so every function runs again. |
| **A grant in place of the failed voter's vote** | No epoch, no lost write, and no cost while nothing fails. |

## Model check

`consensus/model/check` has the scenario `TAKEOVER`. Its root group grants anything to anyone, which covers outdated heartbeats.

| Configuration | Result | States |
| --- | --- | --- |
| 4 entries, 1 restart, 2 grants | Pass | 39,475,936 |
| 5 entries, no restart, 3 grants | Pass | 5,639,077 |
| Without any one of eight rules | A violation each | |

My first design kept the failed voter as a learner, and the model refuted it. The learner got the new configuration before the partner did.
The survivor then restarted on an old disk, learned that configuration from the learner, and so asked only the partner, which lacked committed
entries. The first entry now has no learner, and the leader adds it after the commit.

The model missed a second flaw, which one of about 3,500 seeds with overlapping failures found. The survivor stepped down, won the next term with the
partner's vote, and lost its disk before the partner had any entry. It then took its term only from the voters of the old configuration, and elected the
other voter in the same term. It now adopts the partner's term too. The model had neither a leader that steps down nor an assertion of one leader for each
term; with both, it finds this.

The model has three nodes and atomic messages. Two rules have only an argument and [a test each](bugs/unexplained-failures.md#rules-that-rested-on-argument): a restarted replica adopts the pending term, and the barrier before
a takeover stops a process that a second one has replaced.

## Tests

`TakeoverTest` scripts each rule. Every 17th seed of the simulation repeats the sequence under its other faults, and often restarts the survivor on
a disk from before the takeover. Without the wait for the settled term, the 104th such seed lost a commit.

On nine real processes with 27 shards, a second node failed during a reboot of 15 s. Before, 5 shards repaired nothing for the 60 s of the test. Now the longest
gap in repairs was 4.9 s, which includes the start of the rebooted node (one run on a loaded machine).

The first rule took only a silent node as failed. With 51 million replicas on each node, a restarted one sent heartbeats for minutes before it opened its shards, and half of the shards waited 130 s for it.

## Limits

- The root group has no arbiter, so it relies on its number of voters. In a cluster of three nodes it stops with the shard.
- The survivor must not restart between the second failure and the takeover, and the demotion must have committed.
- A group of five keeps at least four voters, so it has no takeover.
