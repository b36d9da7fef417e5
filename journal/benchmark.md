# Measuring without distorting

## Problem

The benchmark must check every answer of up to 40 million facts, time 60,000 lookups a second, and
give the same figures on one machine and on many.

## Choices

Each of these was reasoned, not compared by measurement.

| Choice | Rejected | Reason |
| --- | --- | --- |
| The graph is a pure function of the seed and a fact's id. | Adjacency arrays. | Every worker process needs the graph, and 40 million facts have over 100 million edges. |
| A value is its 64-bit digest followed by padding derived from it. | Recording values. | The history holds 8 bytes for a value of any size, and a corrupt byte still changes the digest. |
| Processes append to files, and the analysis runs afterwards. | Histograms during the run. | A storm's window is known only after its recovery. |
| Timing samples are separate from the history. | One file for both. | Samples are converted to the coordinator's clock with an estimated offset. The checker must never see an estimate. |
| Local processes use the same TCP protocol as remote ones. | Pipes for local runs. | One code path. Only the upload and the clock offset differ. |
| `parkNanos` with a timer slack of 1 ns. | Spinning for the last microseconds. | 6,400 slots cannot spin on 32 cores. |

## What went wrong

- A `kill_node` of the leader scheduled at 10.1 s ran at 10.3 s. Finding the leader opened a new gRPC
  channel to each node. It now asks on the status poller's open connections.
- On 32 cores with a load average near 200, `fulwood-small.json` refused every lookup, and the report
  could not say why. Load generators now pass the cause of a refusal to the progress output. A smaller
  graph at the same rate and load had a median latency of 6.3 s, so the likely cause is a backlog that
  outgrew the 20 s timeout.
- In that run, sleeps exceeded their nominal time by 0.93 ms on average, and `measured_floor_ms` was
  8,612 against a `floor_ms` of 2,854. Check these two figures before trusting a recovery ratio.
