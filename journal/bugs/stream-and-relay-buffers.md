# Large writes on streams or through a relay used up the direct memory

**Found by** a model, while it fixed [the same for unary calls](partial-requests.md) (K47).

**Symptom.** Eighty connections sent writes of 7 MB through a relay with 400 MiB of direct memory. It could allocate no buffer, and closed connections. An allocation of a table would have stopped it.

**Cause.** Three kinds of buffer had no limit for the node: the incomplete message of a stream or relayed call, the 8 MiB window of a stream that the node does not read, and a stream's message that waits for the relay's target.

**Fix.** Each kind is counted, and limited to a quarter of the free off-heap memory (`BufferLimits`). A call with a large message past a limit ends with `RESOURCE_EXHAUSTED`.

**What failed.** Workers at first shared the clients' count, with a higher limit that equalled theirs below 256 MiB of free memory. An independent tester (a model) showed that slow uploads then ended healthy workers' streams, and made facts FAILED.
Refusing workers' messages only below 9 MiB of free memory [exhausted it](large-results-exhaust-direct-memory.md).

**Rejected by reasoning.** Not reading a stream: gRPC has already granted its window, and buffers that much anyway.

**Cost.** The SDKs reopen such a stream, and send its unanswered writes again.

**Tests.** In `GrpcServerTest`: `refusesLargeStreamedWritesWhileTooManyHaveArrivedInPart`, `workersKeepTheirStreamsWhileTooManyMessagesHaveArrivedInPart` and the two `relayEndsStreamsWhose...`.
