# Peer transport and the server's threads

## Problem

Every lookup waits for a barrier round trip between nodes, and the target for a lookup is a p99 of
2 ms while Raft ships a storm's log entries and snapshots between the same nodes. A killed node must
be noticed in milliseconds, and all peer traffic should share one port and one TLS identity.

## Decision

Plain Netty, with a 5-byte frame header and one-way messages.

| Choice | Reason |
| --- | --- |
| One connection for each lane (barrier, control, bulk) | TCP delivers in order, so on a shared connection a barrier waits behind every byte of a snapshot chunk. HTTP/2 streams share that queue too. |
| Barrier sockets run on the node loop | The loop that owns the barrier reads the request and writes the reply. An accepted connection moves to that loop after its handshake, so TLS handshakes of unknown callers never run there. |
| Each node sends only on connections that it opened | There is no tie-break between simultaneous connects, and a refused reconnect is direct evidence that the peer's process has ended. The cost is 6 sockets for each pair of nodes. Both nodes still connect, but now [send on one side's connections](message-load.md). |
| Drop when disconnected or at 128 MiB unsent | Raft and the core retry anyway, and a paused peer must not grow memory. |
| NIO, not native epoll | It needs no platform detection. Its timers have a resolution of 1 ms, so the node loop passes shorter ones to a timer thread. |

gRPC between nodes and native epoll were not built, so there are no figures for them. gRPC was
rejected because it cannot put both ends of one stream on a chosen loop without a second server and
port.

## Measurements

A throwaway program bounced a 32-byte message between two transports in one JVM, on loopback, with
the variants alternating three times. The machine had 32 cores and a load average of about 60 from
other work. That inflates every thread wake-up, so the gain on an idle machine will be smaller.

| Variant | p50 of each run, µs | p99 of each run, µs |
| --- | --- | --- |
| Sockets on the node loop (10,000 round trips) | 32, 27, 29 | 358, 166, 272 |
| Sockets on I/O threads, with a hand-off to and from the node loop | 275, 346, 300 | 1,251, 1,202, 1,082 |

Sharing the loop has a hazard. Netty 4.2 runs queued tasks for up to 1 s before it polls its sockets
again, and a task that works in bounded steps and resubmits itself keeps the queue non-empty. With
such a task of 100 µs steps on the answering node:

| Node loop | p50 of each run, µs |
| --- | --- |
| Netty's own (3 round trips a run) | 1,003,864, 1,001,312, 1,001,986 |
| `FairIoLoop`, which polls after 200 µs of tasks (1,000 round trips) | 241, 239, 234 |

## The cost of TLS and tokens

A token is hashed once for each call, and each message of a stream costs one hash table lookup, for
revocation. TLS uses the JDK's provider. Three nodes served 100,000 facts with values of about 60 bytes to 6
clients, in skewed batches of 500, for 6 s after a warm-up. The status and length of every answer
were checked. Runs alternated, and the load average from other work is in parentheses.

| Pair | Plaintext: lookups/s, and per server CPU-second | TLS and tokens |
| --- | --- | --- |
| 1 | 1,958,000, 483,000 (57) | 855,000, 305,000 (115) |
| 2 | 2,375,000, 545,000 (96) | 2,485,000, 538,000 (90) |
| 3 | 611,000, 163,000 (135) | 336,000, 154,000 (245) |

The background load varied more than the two variants, so this does not establish the cost. Only
pair 2 ran under a similar load, and it differs by 1% in CPU. It needs a repeat on an idle machine.

TLS and tokens add about 14% to the servers' CPU time and 18% to the initial load, comparing medians. These figures were measured with release 0.1.0, in three runs each of
`factd bench --workload workloads/fulwood-small.json --duration 15 --endpoints ...`, against
`factd cluster start` without and with `--secure`, on the [benchmark machine](../docs/performance.md). The first plain run had a busy host.

| Measure | Plain | TLS and tokens |
| --- | --- | --- |
| Server CPU, s | 365 / 297 / 292 | 332 / 339 / 341 |
| Initial load, s | 14.9 / 10.2 / 9.8 | 12.0 / 11.7 / 12.1 |
| Storm recovery, ms | 3,410 / 3,314 / 3,321 | 3,325 / 3,342 / 3,329 |
| Lookup p50, ms | 2.15 / 2.00 / 1.97 | 2.15 / 2.17 / 2.16 |
| Lookup p99, ms | 40 / 16 / 13 | 21 / 15 / 25 |

## Wrong guesses and bugs

- The first bound on a stream's unsent responses was checked when the connection's loop flushed.
  Reading the lookup handler showed that it produces all results of a request on that same loop
  before any flush, so 16,384 values of 1 MiB would have exhausted the heap first. The bound is now
  checked at submission.
- Ending the stream at that bound was wrong for lookups too: a client that reads promptly would
  retry the same batch and fail again. Past half of the bound, results become refusals of single
  keys, and each retry makes progress.
- A test with a truncated request showed that gRPC handles a parse failure as an exception of the
  application, with a stack trace in the log. Its status for those, UNKNOWN, tells a client of this
  API that a write may have been applied. Parsing now runs inside an interceptor, which answers
  INVALID_ARGUMENT.
- The load test showed that gRPC logs through `java.util.logging`, with a stack trace for each
  client that exits with responses in flight. It is now bridged to SLF4J, and that logger is quiet.
- The server first had an orderly shutdown. A loop that submits to a loop that has already stopped
  throws, and a task that throws halts the process, so no order of stopping is safe. The sequence
  was removed: a node always stops as in a crash.
