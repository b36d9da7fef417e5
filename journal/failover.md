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
