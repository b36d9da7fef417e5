# One call pipeline in the Java SDK

## Problem

Lookups, writes and unary calls each had their own deadlines, retries and hedging. All three ran on the I/O thread and swept every unfinished call
every 20 ms. A blocked callback therefore stopped all timeouts, and a refused call was sent again 50 times a second until its timeout, whatever the
cluster's state. A busy client waited 1 ms before each send, and a client used its preferred node however slow that node was.

## Method

`experiments/sdk-calls/run.sh` runs the same load with several builds of the client against three real nodes. Lookup keys are log-uniform over 100,000
facts, and arrivals are a Poisson process. Only the table under "Batching" comes from a quiet machine. The other sections rest on single diagnostic runs on a
machine with several times more runnable threads than cores, so they give no figures, and the gain of each of those changes is not measured.

## Batching

A lookup now goes out at once unless N earlier sends are unanswered; then it goes with the next response. These are three runs each on 32 vCPUs (AMD EPYC)
that ran nothing else, with one client. They predate the send window below.

```sh
experiments/sdk-calls/run.sh ":valid:1:c4:2 :valid:1:60000:2 60k:valid:1:60000:3 5k:valid:1:5000:2 t32:valid:1:t32:2 peak:valid:1:c8000:2" \
  OLD_CHECKOUT/client/target/classes MAX_UNANSWERED_SEND_COUNT={1,2,4,9999}
```

| Client | 60,000/s: p50, ms | p99, ms | Server cores | 32 blocking threads, thousands/s | 8,000 outstanding, thousands/s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, with its 1 ms wait | 2.11 / 1.70 / 1.84 | 6.85 / 4.85 / 4.65 | 1.23 / 0.83 / 1.00 | 18.9 / 20.4 / 20.6 | 271 / 873 / 741 |
| N = 1 | 1.10 / 0.74 / 0.94 | 5.05 / 4.26 / 4.33 | 1.29 / 1.44 / 1.35 | 19.7 / 35.0 / 23.8 | 339 / 659 / 675 |
| N = 2 (chosen) | 1.70 / 1.38 / 1.01 | 7.44 / 5.34 / 4.78 | 1.50 / 1.36 / 1.28 | 35.1 / 25.2 / 25.2 | 367 / 473 / 661 |
| N = 4 | 1.24 / 1.07 / 0.96 | 8.52 / 4.49 / 6.19 | 1.58 / 1.42 / 1.42 | 33.6 / 24.2 / 26.6 | 698 / 757 / 675 |
| No limit | 1.01 / 1.16 / 0.90 | 4.88 / 4.11 / 3.87 | 1.34 / 1.30 / 1.34 | 31.2 / 24.3 / 26.9 | 646 / 570 / 704 |

Removing the wait lowers the median by 0.5 to 0.9 ms, and costs the servers about a third more CPU time at this rate. The p99 did not improve: it is about 3 to 5 ms with
every client even at 5,000 lookups a second. The peak of one client is noisy, and its median is lower than before, so the shared mechanism may cost throughput.

The guess that N trades latency for server time was wrong on loopback. No value differs from the others by more than the noise, probably because the I/O thread's own system
calls already form batches. The limit stays for slow networks, where unpaced clients sent five times the packets ([scale.md](scale.md)). N is 2 by reasoning, not by
measurement: with 1, each lone lookup that waits for a repair would hold the next one until a 1 ms timer.

A lookup takes two thread hand-offs in the client, to the I/O thread and back. Fewer would need a transport that writes on the caller's thread, which gRPC does not offer.

## Deadlines

| Option | Verdict |
| --- | --- |
| A sweep on the I/O thread | Its cost grows with the backlog, and a callback can stop it. |
| A timer for each call | Not built: it adds a heap operation to each lookup. |
| A timing wheel without removal | Not built: it would retain every finished call for its 20 s. |
| A timer for each batch, on a thread of its own (chosen) | Calls submitted within 5 ms share it. |

The timer and the I/O thread race on one atomic field of the call, so a write that is reported as not applied is never sent afterwards. A timeout runs the user's callback, which
may block too, so another thread continues with the rest of the batch after 10 ms.

## Overload

The first design had only a retry budget: answers earn tokens, retries and hedges spend them, and a refused call without a token fails. It was not enough. Every
excess call still travelled to a node to be refused, and the backlog stood in the HTTP/2 buffers, where no limit saw it. Write goodput halved, with latencies of seconds.

Two standard remedies were rejected on paper. Throttling by the ratio of accepted calls collapses when one class of calls is always refused: the others are throttled with it, which
lowers the accepted count again. A limit on unanswered calls lets one shard without a leader, or one held key, block everything else.

The second design adds a send window with cumulative acknowledgements, so a stuck call takes no room once a later one is answered. Refusals shrink the window, and the excess waits in
the client. Refusing it there needs a way to tell an overload from a burst, or from a loop with many outstanding calls, which must keep working. Only an overload makes the
delay grow without bound, so refusals start at a delay of 1 s and then hold it at 20 ms. The price is that the calls accepted before that point are answered late, not refused.

Three faults of that design showed in the diagnostic runs:

- Retries bypassed the window but took its room, so the queue of new calls stopped and the overload went unnoticed. They now obey it.
- A fast client reached `maxPendingCount` before a delay of 1 s, and stayed at that delay. A queue that stands at its limit now counts as an overload.
- In `generate.py burst 1` on starved nodes, a window of 8,192 lookups blocked although no node refused any, because it allows only 8,192 for each round trip. It is now 32,768.

With the first of these fixed, writes, VALID lookups and definitions kept their closed-loop rate at two and five times that rate.

## Choice of nodes

Sending to the node with the lowest latency was rejected: all clients would move together, and a single busy client would flee from its own load. Each client has a fixed order
instead, a greedy set cover of the shards from a random first node, and measurements only remove nodes from it. The measure is the latency of probes, because that of
lookups includes waits for repairs. A client that makes few calls sends few probes: one for each 32 requests, and at most five a second for each node in use.

Packet loss shows as stalls, not as a high minimum latency. So the slow start of [failover.md](failover.md) now follows every fault, and doubles when the fault recurs.
The first version compared each node's share with a random number. On a busy machine all nodes had stalled recently, none qualified, and the client fell back to its first
node, which was the slow one. Shares now count relative to the best.

An idle client now polls the topology every 2 s, not every 250 ms. With 2,000 clients, those polls had been 8,000 calls a second.
