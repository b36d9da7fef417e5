# Many workers' large results exhausted a small node's direct memory

**Found by** an independent tester (a model), on real processes.

**Symptom.** One node had 256 MiB each of heap and direct memory, and 140 MB of evidence. 200 workers sent results of 500 KB over links of 2 MB/s. The node hung in `Bits.reserveMemory`, was not ready, and committed nothing for 30 s.

| Cause | Fix |
| --- | --- |
| Workers' incomplete messages were unlimited until 9 MiB were free, because the end of a stream counted as a crash of its runs. | They share one limit with the clients' messages: the memory that is still free. Above half of it no new large message starts, so that the others finish. Relayed messages have the same limit. |
| A node or relay that ended a stream could make correct facts FAILED. | It ends the session with `is_interrupted`, which releases the leases. A relay sends that to the target and half-closes. A target of 0.6.0 ignores the field, and counts a crash as before. |
| Netty joined the rest of a frame and a read of 64 KiB in a buffer of 128 KiB, which the message retained. | `FrameCumulator` allocates the exact size. |
| A task ends a refused stream, and a loop runs tasks for only 0.2 ms between two passes over its sockets. Refused streams buffered up to 38 MiB meanwhile. | While the memory is low, `ReadLimiter` pauses a connection after each large read until its tasks have run. |
| Buffers took the node above 90%, where it refuses results, and cached buffers kept the pool's chunks afterwards. | The last eighth of the limit, at most 64 MiB, does not count as free. The threads' caches are trimmed every second. |

**What failed.** With the limit alone, the node still hung: the pool held 75 MiB for 8 MiB of counted messages. With the exact buffers it hung in some runs. One read for each pass over the sockets did not help, since many passes precede the task.

**Result.** In five runs the node stayed ready, and no fact was FAILED. In the two longer ones it committed 206 results in 24 s, which fill its heap, and 107 in 28 s over links of 0.5 MB/s, where it had committed none.

**Cost.** The runs of an interrupted stream are repeated. A run of the old code that did not hang committed 188 results in 8 s, against 20 s now. The clients' limits on a node with 256 MiB are 8 MiB lower.
Each connection that uploads can still retain about 200 KiB that no limit refuses. A stream whose message exceeds the heap for decoding still counts as a crash.

**Tests.** In `GrpcServerTest`: `interruptsOnlyTheWorkersWhoseIncompleteMessagesExceedTheFreeMemory` and `relayTellsTheTargetThatItHasInterruptedAWorker`.
Also `CrashingFactTest.streamsThatANodeEndsForLackOfMemoryCountAsNoCrash`, `FrameCumulatorTest` and `ReadLimiterTest`.
