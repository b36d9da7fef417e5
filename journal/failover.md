# Failover

## Problem

With node faults 4 s apart (`workloads/node-faults.json`), the report showed gaps of up to 8 s in commits and 1.7 s in writes.
The targets are 1.5 s for a pause and 450 ms for a kill. A single pause showed 1.8 to 2.0 s.

## Diagnosis

The first guess was a lost lease that waits for its 10 s expiry. It was wrong. The attempt samples of a run with `--keep-data`, grouped
by worker process and shard, showed commits on every shard within 1.5 s of each fault, and a few results whose outcome came much later.
These runs were on 8 cores, with the other cores busy. Node 2 was paused from 6.1 to 8.1 s:

| Results sent at 6.1 s got their outcome at | Cause |
| --- | --- |
| 7.4 to 7.6 s | The election, and a retry at the new leader. This is the intended path. |
| 8.2 to 8.6 s | The worker retried at the leader that its topology named, which was still the paused node. |
| 10.2 to 10.8 s | The resumed node still believed that it led, and queued the retry for a leadership check. No majority could confirm that claim, so it waited for the barrier's timeout of 2 s. |

The report then counted such a result as a gap. It used only the requests that overlap a fault's window, so a slow request that began
earlier was left without the successes beside it. In one run, 10 results sent at 10.1 s and answered at 14.3 to 14.5 s gave the *next* fault, at 14.1 s,
a gap of 4,409 ms, while their shards had committed for the same worker since 11.9 s. Held writes and forwarded lookups had the same effect.

## Decisions

- **The worker orders leaders by term.** It keeps the highest term of each shard from lease batches and from the topology's
  `leader_term`, and retries there. Lease batches alone do not suffice: a new leader may have no work for this worker, and a worker whose slots
  all wait for reads at the paused node offers no capacity, so it would never get a lease.
- **It polls the topology while a node owes an answer and is silent for 500 ms.** Polling whenever leases are held would cost 40 calls a
  second for each worker with a long function. The regular poll alone can take 500 ms to reach a live node.
- **A node refuses the waiters of a leadership check once its own replica has a later term.** This also covers the results in flight during a
  leadership transfer.
- **The report computes gaps from all requests**, and takes the whole length of each gap that overlaps the window. Clipping gaps to the window
  would be less strict.

A reader who had not written the change checked the report. The old code could only overstate a gap, by leaving out successes. The new code
reads every request that overlaps a request in the window, so it finds each gap that the old one found and that really had no success. A gap
that lies wholly outside the window now counts for that fault no longer, which is the definition in docs/benchmark.md. One weakness is
older: any success of the same client and shard ends a gap, so a few results that wait for seconds do not show. That was the real bug above. Gaps from the two
reports are not comparable, which is why the table has both for 0.1.0.

Five alternating runs of `node-faults.json` on 32 vCPUs that ran nothing else, in ms. The first row is from three earlier runs.

| Code | Commit gap, pauses | Commit gap, kill | Write gap, pauses | Write gap, kill |
| --- | --- | --- | --- | --- |
| 0.1.0 with its report | 1,081-5,853 | 114-7,985 | 442-1,676 | 354-689 |
| 0.1.0 with the corrected report | 1,052-1,234 | 110-150 | 42-1,062 | 117-811 |
| With the fixes on this page, apart from the slow start after a pause | 1,072-1,176 | 108-154 | 21-1,067 | 116-340 |

So the report caused most of the long gaps. The late outcomes were real, but make a gap only where the worker commits nothing else to that
shard. On 8 cores, a run with the worker's and the node's fix, and warmer JVMs, had no outcome later than 1.3 s, against 4.6 s without. The two were not timed separately.

## Lookups at a restarted node

One run had a gap of 218 ms in VALID lookups while a node rejoined. It is reproducible: `node-faults.json` for 30 s with 5 writes/s, a storm
every 3 s, and each node killed in turn for 0.3 s. The one load generator prefers one node, so one kill of each run hits it. The lookup samples
put the gap about 2 s after that kill, when the new process starts to serve, and at no other node's restart. The client moved all 60,000 lookups/s
at once to a JVM that had compiled nothing. Hedging did not help, because any answer counts as progress.

A reconnected node now counts as unhealthy until it has answered a probe. Its share of the batches then grows linearly for 5 s, and the
others go where they went during the outage. The probe starts that ramp, so the two were not timed separately.

Three alternating runs each, on 32 vCPUs that ran nothing else. The figures are of the kill with the worst p99, from 0.8 to 8.8 s after it:

| Client | The fault's gap, ms | p99, ms | VALID lookups over 20 ms |
| --- | --- | --- | --- |
| Returns at once | 90 / 101 / 69 | 160 / 130 / 191 | 16,497 / 15,071 / 19,199 |
| Probe and slow start | 24 / 26 / 34 | 8.3 / 7.7 / 10.1 | 179 / 79 / 502 |

The remaining gaps are those of the kill itself. Not built: staying with the other node for good would leave the restarted one idle, and a
fixed delay would only postpone the burst, because the lookup path is compiled by lookups alone.

Two of five runs then had gaps of 76 and 96 ms with the leader paused. Their samples were not kept, and six repeats with the client fixed
to that node did not reach those figures. They did show the same burst when the node resumes with a backlog, so the slow start now also follows
500 ms without an answer. Three runs each, in ms:

| Client | Gap as the pause starts | Gap as it ends | p99 of the next 0.8 s |
| --- | --- | --- | --- |
| 0.1.0 | 38 / 23 / 25 | 22 / 25 / 33 | 20 / 20 / 27 |
| Slow start after a restart only | 24 / 31 / 27 | 39 / 47 / 35 | 41 / 41 / 31 |
| Also after a pause | 24 / 39 / 55 | 12 / 8 / 7 | 11 / 5 / 5 |

The second row ends worse than the first, for no known reason; its nodes have other changes too. Gaps of 19 to 54 ms also occur in the middle of the pause, with all three.
One suspect for the gap at a fault's start is that a single client's second node has never served its lookups. Sending that node a small share at all times was not tried.

## A restart that waited for a timeout

In those runs, all 18 restarted nodes were ready 4.5 to 5.0 s after the kill, although they served lookups after about 2 s. So steady a time
suggested a timer. A trace of each replica's state showed eight shards caught up 0.7 s after they opened, and the ninth after 3.1 s. A node
connects to its peers before it opens its groups, and dropped the Raft messages that arrived in between. If the last one dropped was a leader's
probe, no later heartbeat failed with it, and the leader sent the next probe after the timeout of 3 s. That shard could survive no second fault meanwhile.

The node now refuses entries and probes for a group that is not open, so the leader repeats them at its heartbeat interval. On 8 cores, with the others
busy, `rejoin_ms` of eight kills each on the smoke graph fell from 4.1-8.0 s to 3.2-4.4 s. A shorter timeout for probes was not tried: they
queue behind the entries of all groups.

## Leadership that returns between storms

`fulwood-small.json` with a storm every 3.6 s, and the root leader killed for 1 s in the first. The restarted node's log showed when it led its shards again.
The vCPUs waited about 30 s for the host in each of two runs and the two short ones before it.

| Run | Ready, s | Leads again, s | Recovery of the storms at 0.5, 4.1, 7.7, 11.3, 14.9 and 18.5 s, in floors |
| --- | --- | --- | --- |
| 1 | 7.8 | 14.7 and 18.2 | 1.48, 1.27, 1.17, 1.16, 1.17, 1.16 |
| 2 | 7.5 | 21.9 and 22.1 | 1.83, 1.72, 1.22, 1.18, 1.17, 1.16 |

Leadership moved only as a storm ended, because a leader transfers only when it is nearly idle. In run 1, the storms right after a transfer took no longer. Nothing was changed.
The first two storms overlap, since the JVMs are cold and one node is down or loading, so each also waits for the other's repairs.

## Reconnections that kept a node overloaded

`OutboxTest` timed out on two busy cores. Its 50 workers, a proxy and three nodes start with cold JVMs, so a topology poll took more than its 2 s.
Counters in the client showed the loop: three such timeouts replace the channel, which voids the worker's leases and costs both sides a new
connection, about 125 times in each 5 s. The first guess, the workers' fast polling of a stalled node, was wrong: one poll for each node is outstanding at most.

These are single runs of that test on two cores of a busy machine.

| Client | Beside the class's other tests | Alone |
| --- | --- | --- |
| Fixed timeouts | Reconnections for 160 s | Reconnections for about 100 s; the test took 280 s |
| Timeouts of polls and probes double with each such reconnection (kept) | For 30 s, but only 9 commits after 120 s | For 30 s; 270 s |
| The same, and a slow poll delays the next by ten times its latency | | For 20 s; 210 s |

The last variant was the fastest, but was not kept: it lets a topology age by seconds, and its effect on failover was not measured. The longer timeouts apply only
to an established connection, so a client still finds a healed network as quickly. Once the reconnections end, most results are rejected with
`TOKEN_SUPERSEDED` for a while, probably because a worker that is silent for 500 ms loses its leases. On two cores the system tests now run one at a time.
