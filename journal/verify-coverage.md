# Making the checks see more faults

## Problem

Release 0.3.0 passed every run of `factd verify`, and still had wrong answers after a recovery and faults that stopped all repairs.
The checks could not have seen them:

- They demanded progress only after every fault had healed, and ran no recovery procedure.
- Six of 19 mutations passed.
- In `factd bench`, no operation recorded its node, so P5 and P6 could not fail.
- The checker did not finish on wide closures.

All times here are from a shared 32-core machine with a load average of 30 to 110. They show orders of magnitude only.

## Wide closures

Each range of facts had its own cache of 32,768 evaluations. One closure of 20,000 facts evicted most of it, so nearly every
dependent recomputed the closure. The test history had 800,808 facts, closures of 20,000 records and 5.3 million operations.

| Option | Result |
| --- | --- |
| The cache of each range alone | Not finished when it was stopped after about 150 s |
| Keep every evaluation | Not built: about 100 bytes for each commit, of up to 40 million |
| Share the evaluations that took at least 256 reads | Chosen: 14 s |

## The mutations that passed

| Mutation | Why it passed | What catches it |
| --- | --- | --- |
| A lease never expires; the timeout is ignored; the token's term is ignored | The SDK never sends such a commit, or another worker had taken the lease. | A worker on raw gRPC streams |
| An old function version is leased | Upgrades replace all workers at once. | The same worker. The first try still passed: no repair starts without a worker of the current version, so the probe also connects an idle one. |
| An unstable revision is revealed | The window is one message delay. | `slow_root_leader` widens it. |
| Notices are dropped at the quota | `full_outbox` was drawn too late. | The patch names its faults. |
| No leadership check | A node that had lost a shard had also lost its barrier. | `deposed_shard_leader` |

The last took three tries. Pausing the leader and cutting its links did not show the defect. Disk syncs of 4 s caused no election at all.
Cutting the links during a storm, with the peers' relays disabled, did: the followers elect after 250 ms, and the old leader steps down after about 1 s.

Two mutations that long runs had caught by chance passed runs of 20 s. A barrier that counts an earlier round needs delayed *replies*, which
`slow_receiver` causes. A sweep that marks nothing presumably needs facts that stay stale, which `pause_all_workers` causes.

## Lasting faults

Seed 21 paused a node for 7.5 s, and partitioned another as soon as the first reported that it was ready. No write succeeded for 60 s. The first
node had been demoted, and did not know it yet, so the two faults together left no majority. A wait of 3 s between the faults made the seed pass,
but an operator would trust the same status. The wait was removed once a node reported that it is ready only as a voter.

## Recovery procedures

| Option | Verdict |
| --- | --- |
| Run them without loss inside the main history | Rejected: every known defect needs a lost write. |
| Teach the checker that a suffix of each log may be lost | Not built. P1 and P4 would need exceptions in most validators, and an exception can hide a real loss. |
| A new cluster with a model of its own | Chosen. Before recovery epochs existed, `force_members` gave 25 violations in its first run, and after `trust_disk` the running survivor never became ready. |

The relay around broken links would heal the cut that makes the survivor lag. The fault file can therefore disable it, and the
report has `lost_record_counts` to show that writes were lost. That count was 0 for `trust_disk` in three runs, presumably because the running
survivor had the writes in memory. A second round of changes now follows a complete cut.

## Isolating workers

| Option | Verdict |
| --- | --- |
| The server ignores `Work` streams | Rejected: the worker's health checks would still succeed, unlike in a real network fault. |
| Firewall rules | Rejected: they need root. |
| An HTTP CONNECT proxy, which gRPC uses when `https.proxyHost` is set | Chosen. It needs no code in the server or the SDK, and costs one hop in the runs that use it. |

## Node ids

Recording the node of each answer is not enough for P5, because the SDK stops asking a node that is cut off. `factd bench` therefore has a pinned client for each node.

## Results

Each mutation had one run of 20 s with seed 1 and the faults that its patch names, on the new repair engine.

| Result | Mutations |
| --- | --- |
| A violation was reported | 17 |
| The run failed, because a define met a definition whose delete had been acknowledged | 2: `rule-09-disk-trusted` and `rule-09-vote-ignores-lower-bound`. That is now reported as a violation of P1. They were not run again. |
| The run passed | 1: `rule-11-sweep-marks-nothing`. Its patch now names `pause_all_workers`. It was not run again. |
