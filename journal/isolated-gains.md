# The gains of changes that landed together

## Problem

Several changes for [the large cluster](scale-live.md), [the commit peak](flat-batches.md) and [the fleet](fleet.md) were measured only together with others, or not at all.

## Method

One build had a switch that reverts each change. Old and new ran alternately, three times each, on 5 cores of a busy machine. Each load was chosen so that the change's limit applies,
and counts replace times where they can. So these are gains under that condition, and not those of a whole workload. The benchmark runs had no violation, and no write failed.

| Change | Load | Measure | Old | New |
| --- | --- | --- | --- | --- |
| `ClientWrites` admits 16,384 single writes, not 8,192 | One node with `sync_delay_ms=60`, and 16,000 writes outstanding | Thousand writes/s | 62, 58, 63 | 80, 78, 82 |
| The root window is divided by 5 copies, not by 23 | One node with that divisor and `sync_delay_ms=30`; bulk writes | Thousand records/s | 123, 125, 120 | 291, 298, 261 |
| `PendingWrites` scans only the writes that are due | One node, and 16,000 single writes outstanding | The scan's share of the root thread's profile | 6.0%, 5.8%, 7.6% | 0.1%, 0.3%, 0.5% |
| | | Thousand writes/s | 205, 254, 181 | 208, 254, 200 |
| A shard takes a snapshot after up to three times as much log | 600,000 facts with values of 128 bytes in 2 shards, and six storms of all | Snapshots of 45 MB | not counted, 10, 10 | 5, 5, 5 |
| | | Server CPU s | 48, 42, 43 | 45, 34, 40 |
| | | Disk use at the end, MB | 160, 222, 262 | **292, 327, 361** |
| A worker bounds its probes | One nearly idle worker, and 16 nodes | Its socket writes a second | 27, 28, 27 | 11, 12, 10 |
| The benchmark's load runs 200,000 stale facts ahead of a shard, not 40,000 | 2.5 million facts on one node | Thousand facts/s | 132, 150, 139 | **109, 120, 117** |

## Conclusions

- Both windows gain as expected when the latency of a commit is the limit. On six separate servers, doubling the first once more gained nothing.
- The scan costs half of what its commit message says, and the rate of writes does not show it.
- The longer log halves the snapshots. The CPU time was lower in each pair, but the ranges overlap.
- **The larger lead of the load is a loss of 16 to 20% on a saturated node.** It was meant for clusters whose servers are half idle, where it has not been measured alone.

Still without a gain of their own: the forwarding of root entries, which needs many machines, and the
[three small changes](evidence-path.md#each-steps-gain) of the evidence table. The [cache of remote inputs](flat-batches.md#the-cache-of-remote-inputs) saves bytes, but no time.
