# The Python SDK

## Design

| Choice | Alternative, not built | Reason |
| --- | --- | --- |
| Threads and the blocking gRPC API | `grpc.aio` on a background loop | Users' functions block anyway, and the SDK then needs no event loop beside the application's. |
| Unary calls, with a probe after 0.5 s of silence | The Java SDK's batched streams and hedging | Held writes and waiting lookups are silent for seconds, so a fixed timeout for each attempt cannot tell them from a paused node. A probe can, and an idle client sends nothing. |
| The publisher streams one write for each key | One atomic write of all changed keys every 10 ms | The cluster holds a write as a whole, so one churning key would delay the quiet ones. |
| Messages are generated when the wheel is built | Committed generated code | The `.proto` files stay the only definition. |
| One conformance suite, and a driver process for each SDK | The same tests in each language | Two copies would drift. |

## A lock convoy among the slots

The first worker guarded all its state with one lock, which a slot took twice for each fact. With 10 ms functions,
`python/benchmark.py` showed 96-98% busy slots with 1, 8 and 32 slots, but 34-36% with 100.

The first guess was that an empty queue made every result a message of its own. That was wrong: a storm of 40,000 facts
needed only 900 messages. It did make 5.6 voluntary context switches for each fact. A thread that waits for a lock
releases the GIL, and later holds the lock while it waits for the GIL again, so the other slots queue behind it. Busy
slots now use only atomic operations on deques and sets, and the timer thread builds the messages.

| 100 slots, six storms each, in two alternating runs | Busy slots | Context switches for each fact |
| --- | --- | --- |
| One lock | 36 / 44 / 48 / 56 / 75 / 87% | 4.1-6.2 |
| No lock for a busy slot | 90 / 93 / 96 / 97 / 98 / 99% | 3.2-3.5 |

The machine was heavily oversubscribed in all these runs, so they compare the designs and say nothing about recovery times.
"Busy" is the time inside functions, which includes a function's wait for the GIL after its sleep.

## Rates against 0.5.0

`python/measure_rates.py`, with three current nodes and the client on 3 shared cores, in three alternating runs.

| | SDK of 0.5.0 | Now | What gains it |
| --- | --- | --- | --- |
| Single lookups of 32 threads, a second | 2,483, 2,076, 2,006 | 11,449, 10,958, 11,330 | Concurrent lookups share a call. |
| 64 slots, first runs without hints, facts/s | 1,860, 1,822, 2,117 | 4,019, 4,004, 3,685 | Reads behind a queued request share a message. Each had its own, which costs about 400 µs. |
| 64 slots, functions that sleep 4 ms, facts/s | 7,642, 7,899, 7,389 | 8,247, 9,554, 9,136 | A direct path for an input that the lease has, no queue for each lease, and fewer protobuf calls |
| 64 slots, empty functions, facts/s | 28,963, 23,498, 21,568 | 25,680, 27,392, 24,265 | The same; within the noise |

The target of twice the rate is missed for functions that sleep. 64 threads that do nothing else reach 15,400 a second, which is twice the old rate already. The SDK's own code costs 20 to 35 µs a fact, but with the sleep a fact
costs 90 µs and three context switches: each thread that wakes waits for the GIL, and then runs with cold caches. More worker processes avoid that.
