# One command after a power cycle

## Problem

Nine nodes lost their power, and eight returned. A third of the shards stayed down, because two restarted replicas cannot prove that their disks are
current. Five of the eight nodes were not ready, so a load balancer also took the healthy shards away. The remedy was to restart each with `--trust-disk`.

## Design

`factd node trust-disks` has the effect of that flag on the processes that run when it is called.

| Decision | Reason |
| --- | --- |
| The called node lists the incarnations that it hears, in its heartbeats. | It needs no root leader, so it also works if the missing node is a root voter. A process that starts later may have another disk, and is not trusted. |
| Every listed node raises its root term to one value. | One epoch results, not one for each node. |
| A shard is trusted only after the root group's epoch. | Otherwise a fact could stay VALID although its input's shard has lost that input. |
| Only a replica that has waited for 2 s, in a shard without a leader and with a missing node, is trusted. | The other shards start no epoch. Their facts are still recomputed, because the root epoch makes all facts stale. |
| The request is refused unless a restarted replica [reports a wait](bugs/trust-disks-without-a-wait.md) that it can end. | A needless epoch recomputes every fact. |

A node is now ready although one of its shards has no leader, if a replica of that shard has been silent for 7 s. Without the delay, a rolling restart
would go on during a [takeover](takeover.md).

## Result

Nine real processes had 27 shards and 27,000 facts, and one did not return. These are single runs on a loaded machine.

| Missing node | Ready before the command | From the command until every fact is VALID |
| --- | --- | --- |
| No root voter | 8 of 8, after 17 s | 11 s |
| A root voter | None | 18 s |

On 0.6.0, the original reproduction of this wait (nine nodes in three zones) had 9 of 27 shards without a leader, and all eight nodes ready. Every fact was VALID 11 s after the command.

## Can an epoch be ahead of the clock?

A restore takes its base version from the clock, so an epoch far ahead of it would let the restore reuse versions. Repeated commands once built up a lead of 9 s, and a node now refuses such a repetition.
A start with a recovery flag [waits for the clock](bugs/quick-recovery-starts.md) likewise.

## Rejected

By argument only:

| Option | Verdict |
| --- | --- |
| A record in the layout | It needs the root group, which waits too if one of its voters is missing. |
| A takeover | It needs a voter that has forgotten nothing. |
| Commits that wait for every in-sync replica | No operator would be needed, but the slowest replica would set every commit's latency. [Its cost](overlapping-failures.md#commits-that-wait-for-every-in-sync-replica) is measured. |

The rule for a trusted disk is unchanged, so the model's scenario `TRUST` covers it. `TrustDisksTest` scripts the command, and some of the seeds that end with a recovery repeat it while nodes restart.

Those seeds found one bug. Only the shards that waited interrupt their subscriptions, so a subscribe succeeded in some shards and was refused in others. The node reported that as an unknown outcome,
which clients retry for ever. It now passes the refusal on.
