# Shard splits

## Problem

A cluster founded with 3 nodes had 9 shards for ever. With 24 nodes, 15 would lead nothing. A split must keep the promises, fact
versions, fencing tokens and subscription cursors, and clients of 0.3.0 must not lose notices.

## Options

Only the last option of each table was built. The others were rejected by reasoning, and have no figures.

| Moving the facts | Assessment |
| --- | --- |
| Each replica forks its state locally at a log entry, as in TiKV | No copy and no pause. But a group that is born from a local snapshot needs new rejoin rules for replicas that skip that entry or lose their disk, and the child must then move anyway. |
| Copy while the parent keeps committing, then freeze for the changes | A shorter pause, for a second protocol that tracks changed records, segments and cursors. It can be added to the next option. |
| **Freeze, and copy through the child's log** | The child is an ordinary empty group on any nodes. Consensus needs no change. Repairs of half a shard pause during the copy. |

| Naming the shards | Assessment |
| --- | --- |
| Keep `slot * count / 16384`, so shard s becomes 2s and 2s + 1 | Old clients route correctly, but acknowledgements and leases name shards, and all shards must split at once. |
| A table of slot ranges | Any shard can split, which hashed keys do not need. |
| **Linear hashing** | The map is two numbers, and ids never change. An old client only routes less well. |

## Protocol

1. The root leader adds a pending shard to the layout. No key is routed to it.
2. The child's leader asks the parent for its state. Only then does the parent log a freeze, so a child that cannot start blocks no fact.
3. The child logs the subscriptions, unacknowledged notices, segments and facts, and last the swept revision and the split state. A new
   leader of the child starts again, from the last notice; the parent's state is frozen, so any leader of the parent sends the same.
4. The root leader sees the child's report, and routes the keys to it.
5. The parent deletes the frozen facts.

| Rule | Why |
| --- | --- |
| Replicas of the parent serve frozen facts that are current. | A current copy is the newest, whichever shard holds it. |
| The parent logs no sweep until it has deleted them, and reports its split with each later sweep. | Otherwise a tombstone could be dropped that makes a frozen or moved fact stale. |
| A shard's public term is its Raft term plus an offset, which each split raises. | The freeze voids leases without an election, and the child's tokens exceed the parent's. |
| The child takes over the unacknowledged notices of its keys. | If the parent kept them, an old deletion could arrive after the child's newer commit. Waiting for subscribers would let a dead one block the keys. |
| A scan addresses founding shards, and the node merges their descendants by hash. | A client that had read the shard count before a split would otherwise miss facts without an error. |

## What failed

- The freeze first shared an entry with commits. An entry ends with its notices, so the split state applied before them. The first seed found it.
- A child whose cursors were already at the last version never trimmed its outbox.
- By reading: a node that had been started with `--force-members` would have forced the members of a shard that was created later.

## A split that a recovery loses

Five nodes split two shards into four. The three voters then restarted with `--trust-disk` on copies from before the splits. The layout
added shard 2 again, on other nodes than before, and half of the facts were unavailable.

| Finding the child's replicas | Assessment |
| --- | --- |
| The parent stores them | The list is out of date after the child's first move, and most of those nodes may have lost the files. |
| **After an epoch, heartbeats list the stored shards that the layout lacks** | It finds the files on any node of the layout. The root leader must wait for every node's report. |

If the parent reports the split, the root leader adds the child on exactly the nodes with files, and marks it as recovering. They may be
a minority of its old voters, so they force their membership, as with `--force-members`. The mark is in the layout, so it survives a
restart. Files that the root leader has not chosen move to `orphaned/`. After an epoch, a starting node cannot tell such files from a
replica that has moved away, so it keeps both kinds for every shard that a split has created.

Limits, by reading: a node that the recovered layout lacks reports nothing, and a shard without a complete copy starts with what the parent
still has. The simulation has no recovery epochs, so only `RecoveryTest` and unit tests cover this path.

## Checks

5,000 simulation seeds with splits pass. On real processes, a cluster grew from 3 nodes and 9 shards to 24 nodes and 72 shards on one machine, with 9 replicas and 3 preferred leaders on each, while the 0.3.0 SDK ran storms, scans, a worker and a
consumer on 20,000 facts, with no wrong value, missing fact or missing notice.

The pause for a large shard was not measured.
Not tested: a recovery flag that loses entries of a running split. The parent then freezes by the layout, and the child copies what is left.

## Losses that were silent

| Fault | Fix |
| --- | --- |
| A removed node that had missed the epoch deleted the only files of a shard. | It gets the layout without the root log, so it now reads the epoch from the jump in the layout's generation. |
| The layout had a split that both shards had lost. The parent deleted its facts before the child had copied them again. | The parent also waits for the child's report. |
| A shard without a complete copy started with whatever the parent still had. | The parent logs the start of its deletion, and exports nothing after it. The root leader adds no empty child either, because a node that is added later may have the files. `--accept-loss` ends both waits. |

My first fix compared the generation with that of the saved layout. By reading, the node's second start would then have deleted the files, because its first had saved the new
layout. A starting node now deletes nothing in a cluster that has ever had an epoch. That costs disk space, and replaced the separate rule for split shards.
An epoch field in the layout was the alternative, but the directories of 0.4.0 would have lacked it.
